# Some cuts showed a running clock in a tally outage

- **Found by** the auditor, with seeds 602338465 and 546619903, and by a model-made check of clients' records.
- **Showed:** the first second of a battle that was created in the outage, and the first second after a paused stage woke in it.
- **Cause:** a new battle's lanes count as heard until they can answer. And a stage that woke took the heartbeats in its queue for new.
- **Fix:** a battle whose tally cell has no leader is created with its clock stopped. For 0.1 s after a pause of over a second, a stage counts no lane as heard. Heartbeats that a cut link held up still count from their arrival, for a second.
- **Test:** `VotingClock.OfABattleCreatedWithoutATallyStandsStillFromItsFirstCut`, `VotingClock.TakesNoHeartbeatFromBeforeTheStagesPauseForNew`.
- **Cost:** one field in the entry that creates a battle, and up to one more stopped cut after such a pause.
