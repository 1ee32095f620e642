# A draining stage cell took a new battle

- **Found by** a model-made test of the operator's tools, on real processes.
- **Showed:** a battle was created under an ID from before the drain, and a gift counted. The manual's test called the cell idle, it was removed, and no final was posted.
- **Cause:** only the minting edge looked at `draining`, and by its own fleet file.
- **Fix:** the shard's leader refuses the creation as a `conflict` that asks for a new ID. That answer lasts, so a read through the log first shows that no other leader has created the battle. The shard also tells edges that it has no room, so one with an old file mints no ID there.
- **Tests:** `OldFiles.ADrainingStageCellTakesNoNewBattleAndServesItsOldOnes`. Each was later seen to fail with the fix taken out.
- **Cost:** a back end must handle that `conflict`. The refusal [stranded a named `next`](drain-strands-a-named-next.md).
