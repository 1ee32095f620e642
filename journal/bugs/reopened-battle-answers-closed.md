# A battle that a restore had reopened showed `voting`, and answered `closed`

- **Found by** a model-made test of the operator's tools.
- **Showed:** every machine was restored, and the tally's backup was newer than the stage's. Battles that had closed in between ran their countdown again, and refused every new vote.
- **Cause:** the stage took a sealed lane's counts, but not the news that the battle had closed.
- **Fix:** a leader closes a voting battle that a lane has sealed, once all its lanes have given their counts.
- **Test:** `Rewound.AReopenedBattleThatItsLanesHaveSealedClosesAgainWithAllItsVotes`.
- **Cost:** none measured.
