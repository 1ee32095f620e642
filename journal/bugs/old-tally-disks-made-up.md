# Votes that a whole cell had lost passed unnoticed once new ones made up their count

**Found by** reading the design. The reopened battle was found by a model-made review of the causes.

**How it showed.** All members of a tally cell came back on old disks, which is beyond the assumption on disks. If new votes made up every host's count before the stage heard the lane, the battle ended `exact`,
without the lost votes. Likewise, a battle that a stage's old disks reopened after its IDs had expired ended `exact` on its old counts.

**Cause.** The stage compared only numbers, and a lane says nothing of an expired battle.

**Fix.** Each leader of a lane draws a random number, its *reign*, and logs it. A battle's report lists where its last eight reigns began. The stage keeps the reign of the last point that it has counted,
and the battle is `lost` if a later report puts that point in another. A seal names it too, so that such a lane gives no verdicts from the wrong IDs.
A new leader of a shard asks about each voting battle that a lane leaves out of its counts, and one that has expired there is `lost`.

Terms do not serve, as a cell that went back uses them again. Nor do the positions of the changes of leader alone, as a cold backup is restored at exactly such a position.
A digest of the IDs could be checked only by the lane, after the stage had taken the count.

**Tests.** `Finals.ATallyCellWhoseDisksAreAllOldGivesNoNumberEvenIfVotesMakeUpEveryCountUnseen`, `LaneState.ASealThatOtherVotesHaveReachedLosesTheBattle`
and `OldFiles.ABattleThatOldFoldersReopenAfterItsIdsHaveExpiredIsNotExact`.

**Cost.** Six bytes in each report, and so in the stage's log, and about seven more for each change of leader during a battle. We did not measure the effect.
A `close` that comes before the reopened battle's lanes are heard still gives the old counts, since a close by a call waits for no tally.
