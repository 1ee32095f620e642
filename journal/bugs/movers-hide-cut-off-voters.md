# Voters who moved from a dead edge hid those who could not

- **Found by** a model-made test of recent fixes.
- **Showed:** an edge with 200 viewers died 2 s before zero, and 60 resumed elsewhere. The other 140 timely votes were `closed` under `exact`. With 40 viewers the same took a restart of the stage's leader. That restart could also make a close `forced` after 35 of 40 had moved.
- **Cause:** an unknown token that resumes [stands for one who has renewed](moved-voters-force-close.md#when-their-edge-dies). But the dead edge had told only of its lowest 64 ranks, so movers above them were unknown too. And a restarted leader was told only of those who had not moved.
- **Fix:** an edge says where its sample ends, and unknown tokens count only within every sample. A restarted leader is told of the movers too.
- **Test:** `few-movers-hide-the-rest.mjs`, `restarted-leader-takes-movers-for-strangers.mjs` and `restarted-leader-forgets-movers.mjs` in `tests/bugs/record/`.
- **Cost:** four bytes in each notice.

## Movers of another edge

- **Showed:** 12 viewers moved from an edge that was stopped 16 s before zero. The 8 of an edge that died later were then not awaited, and lost their timely votes.
- **Cause and fix:** the silent and the movers were counted over all lost edges. Now they are also counted for each.
- **Test:** `LostEdge.ItsVotersAreAwaitedThoughMoreHaveMovedFromAnother` and `earlier-movers-hide-a-lost-edge.mjs`.

Counting for each edge [was not enough](earlier-movers-hide-a-lost-edge.md).
