# A vote beyond the free ones is `forbidden`, and `closed` after the close

**Open.** Both answers are true, and the vote never counts.

- **Found by** a model-made test of the votes.
- **Cause:** a lane stores no such refusal, since a viewer can cause them without end. After the close it answers `closed` to every ID that it lacks.
- **Weighed, not built:** judging the limit after the close too. A close by a call drops the votes that the stage had yet to confirm, and the lane does not give those back to their viewers. It would then call a vote `forbidden` whose viewer has some left.
- **Test:** `FreeVotes.OneBeyondTheLimitKeepsItsVerdictAfterTheClose` is expected to fail.
