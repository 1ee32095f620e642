# With overtime, a result can be over 2 minutes late (open)

- **Found by** a model-made test of the timed close.
- **Shows:** a tied battle whose platform never signs off closes 128 s after its countdowns and graces. The manual says 65 s.
- **Cause:** overtime starts the clock anew, and with it the limit of 60 s. [That was intended](../matches.md), but the manual did not say so.
- **No fix was built.** With one limit for both, an overtime after a long wait could no longer stop its clock or await its voters, which would trade time for timely votes.
- **Test:** `OwnWord.OfThePlatformIsAwaitedFor65SecondsInAllThoughOvertimeComes` is expected to fail.
