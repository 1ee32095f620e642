# A result was dropped early, and came back with a restart

- **Found by** a model-made reading of [an earlier fix](dropped-result-comes-back.md), and shown in the simulator.
- **Showed:** two of three members cannot write as the webhook takes a result late. They drop it at its first time, and it reads 404. One of them restarts, and it reads 200 again.
- **Causes:** a result's new time was written once, whether that worked or not. And a restarted member took what it had dropped for a gap, so its copy made a majority of the one that was left.
  The second needs no webhook: a member that stored a result late also keeps it longer.
- **Fix:** the new time is written until it is stored, and the result is spared meanwhile. A store fills in a result that is due only if a majority of the cell still keeps it, so the copy changes no answer.
- **Tests:** `BrieflyKept.AResultThatIsTakenLateIsKeptByThoseWhoCouldNotStoreThatAtOnce` and `KeptLongerByOne.AResultThatMostHaveDroppedDoesNotComeBackWithARestart`. Both fail without the fix.
  They replace a test of both causes at once, which demanded the early drop before it could show the return.
- **Cost:** a member whose store fails holds each late take in memory, and tries twice a second.

## What remains

A store that starts empty takes whatever one member still keeps. If the other has dropped that result, it goes from 404 to 200 until the longer time is up.
`KeptLongerByOne.AResultThatMostHaveDroppedDoesNotComeBackWithANewDisk` is expected to fail.

**Rejected:** the same rule for an empty store. It sees one member with the result and one without, both when the lost disk had dropped it and when it still kept it.
The rule would lose the result early in the second case (`KeptLongerByOne.AResultThatMostKeptSurvivesTheLossOfOneOfTheirDisks`), which is worse.
A real fix needs each result's time in the log, so that all members drop it together. [0.9.0 has one](../result-retention.md).
