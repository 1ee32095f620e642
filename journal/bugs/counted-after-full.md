# A capped battle counted a new vote after it had answered `full`

**Found by** a model-made checker of recorded runs under faults, while the fixes for spills were tried.

**How it showed.** Two votes that were first sent 30 and 80 ms after another vote's `full` were counted. The final was right.

**Cause.** Each lane learnt of the cap with the confirmation of its next count, so a quiet lane took one more batch. Judging a battle by all its lanes had made that easier to meet, since a quiet lane is no longer near a limit of its own.
A battle could also go on counting in a draining cell while it was capped in another.

**Fix.** A cap takes two orders. After the first a lane hands a batch with new IDs back to its sender, as at a spill, and tells the stage. The second comes once every lane has, and lets them answer `full`. A draining cell in which the battle has lanes counts as room.

**Test.** `VoteRoom.NoLaneTakesANewIdOnceAnotherHasAnsweredFull`.

**Cost.** At the cap, new votes and the others in their batches wait for two more commits. Answering `retry` meanwhile was tried first, but each would have counted as a loss for a close that is due. A field in the lanes' format 5.

**A second way,** found by a model-made test of the operator's tools: the second order waited only for the lanes that were capped. A quiet lane of an earlier cell had yet to learn of its spill, and took one more batch after the last cell's `full`.
It now waits for those lanes too, and they are sent their spills. So `full` waits while such a lane is silent, as the clock does.
`TwoRooms.NoLaneTakesANewIdOnceAFurtherCellHasAnsweredFull` was seen to fail, and `tests/bugs/operator/quiet-lane-counts-after-full.py` is the finder's case.

**The wait had no end in a lost battle,** which was found by reading. A lane that has lost its votes logs no cap, so the second order never came, and the battle's other lanes handed back every batch with one of its new IDs, other battles' votes included.
A lost battle has no final to protect, so its second order now goes at once. `VoteRoom.ALostBattleThatIsCappedHoldsUpNoOthersVotes` was seen to fail.
