# A restored tally cell forgot removals and spills

- **Found by** a model-made test of the operator's tools, which restored a whole tally cell by the runbook.
- **Showed:** a gift for a removed host was `counted`, and in the `exact` final. A gift that had been counted in a further cell was resent, counted again in the first, and gave an `exact` final with the wrong winner.
- **Cause:** the stage sees that a lane has gone back only by its counts. A backup that lacks just a bar or a spill has the right counts. The lane then counted votes before the order came again, and the stage's leader did not even repeat a bar that it had seen logged.
- **Fix:** after an election by all, a lane holds a shard's votes until that shard has confirmed that its whole counts show every bar and spill (`src/tally/briefing.h`). Otherwise the confirmation carries the orders, and the lane reports again. The battle stays `exact`.
  A member that starts from a snapshot does the same, since the snapshot may cover such an election.
- **Rejected:** calling the battle `lost` if a lane lacks an order. After a power loss it may rightly lack one that was on its way, so the stage would have to log what each lane has obeyed. The lane could also count a vote and obey again between two reports.
- **Tests:** `Restored.ALaneThatHasForgottenARemoval*`, `tests/bugs/storage/tally-restore-forgets-removal.py` and `tally-restore-forgets-spill.py`. All were seen to fail without the fix.
  `Restored.RestartedLanesAreBriefedThroughTheirFollowers` shows that a cut link holds no votes for good.
- **Cost:** after such a start, the first votes of each shard at a lane's leader wait for one more commit of the stage, which their answers need anyway. A byte in each confirmation.
- **The first fix brought a bug,** found by a model-made test of it, with no restore. A spill is withheld until all its battle's lanes have its bar. With a further cell out, the first lane so held all the shard's votes, and another battle ended `forced` with 1 of 24 timely gifts.
  A lane now waits only for orders that the stage can give, so never for another cell (`tests/bugs/storage/briefing-waits-for-another-cell.py`, seen to fail).
- **That left a gap,** found by reading and shown in the simulator: a vote still counted twice if the restored lane had forgotten the spill of a battle with a removed host, and another lane of that battle was silent at the briefing. One vote gave an `exact` final of 2.
  The confirmation now names the battles whose spills the lane still lacks. The lane splits their new IDs off each batch, answers them `retry`, and asks again. Giving the spill at once was rejected: the silent lane could count a vote that had been refused for the removed host.
  `EarlySpill.AResentVoteCountsOnceAfterARestoreWithARemovalAndASilentCell` and `LaneState.SetsAsideOnly*` show it. The first was seen to fail.
- **The same mistake after the close,** found while fixing that: the restored lane was sealed without its spill, and answered `closed` for a vote that a further cell had put in the final. A lane's spills now go with its seal.
  A model-made test of the operator's tools found it too, on real processes, where the platform would have refunded a gift that had counted: `tests/bugs/storage/restored-tally-refunds-counted-gift.py`.
  `EarlySpill.AResentVoteIsNotCalledClosedIfItsBattleClosedBeforeTheRestore` was seen to fail, and `LaneState.TakesAllTheSpillsThatComeWithASeal` covers several rounds.
- **Cost of these two:** the confirmation has changed, in link version 8. A restart without a loss looks the same, so such a battle's new votes then wait for the silent cell too, as its close does.
  If a battle closes before a lane has its spill, its late votes need the further cell for their `closed`.
  At first they did so even if no further lane had a vote, which a model-made test of the fix found. Such a seal now goes alone (`EarlySpill.ALateVoteNeedsNoFurtherCell*`).
- **A third way to the same answer,** found by a model-made test on real processes: the request for a battle's gift list carried a seal too, without the spills, and mostly came first as it needs no commit. A sealed lane takes no spill.
  Sending the spills along would have kept two paths that must agree. The request now only makes the lane report the battle, and `add_seal` makes every seal. `Gifts.AFollowerServesThemOnceTheShardHasSealedTheLane*` was seen to fail.
  A lane that has missed its seal gives its list one commit of the stage later.
- **A spill that went with a seal did not wait for a removal,** found by reading and shown in the simulator. The first lane refused a gift for a removed host. After a whole stage's restart and a take-down it forwarded a late copy to a lane that lacked the removal and still counted, and the final had the gift.
  Holding the seal back would have held the confirmations of the shard's other battles. While any lane is unheard, such a spill now lets further lanes only look votes up, by a flag on its round. `EarlySpill.AGiftThatWasRefusedForARemovedHost*` was seen to fail.
