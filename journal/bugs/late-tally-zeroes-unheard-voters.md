# A restored stage kept its own count of voters if its tally came back late

- **Found by** a model-made test of the fix for [restore-zeroes-unheard-voters](restore-zeroes-unheard-voters.md), on real processes.
- **Showed:** the tally was away until the restored battle's clock gave up. An `exact` result with 5 unheard voters came back with 0, and a forfeit as a timed close.
- **Cause:** the lanes' outcome replaced that of the second close, but its count of voters and its event stayed.
- **Fix:** a close that is learnt from the lanes replaces those too. A model-made reading found a like mistake, which is mended with it: a result claimed a sign-off that a forgotten extension had voided.
- **Tests:** `Restored.ACloseThatIsLearntLateReplacesItsOwnWithItsCountOfVoters` and `Restored.ASignOffThatAForgottenExtensionHasVoidedIsNotClaimed`.
- **Cost:** none.
