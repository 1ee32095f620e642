# A spectator who signed in at a cut-off edge was in no roster

- **Found by** a model-made review of the design.
- **Showed:** its vote missed an `exact` result with 0 unheard.
- **Cause:** the edge accepted the token before the log had the voter.
- **Fix:** the answer waits for the log. The spectators of an edge that stays lost count as unheard, in case a client taps regardless.
- **Test:** `OpenSockets.ASignInIsAnsweredOnlyOnceTheStageHasTheVoter` and `OwnWord.IsMissingFromASpectatorWhoMayHaveSignedInAtASilentEdge`.
- **Cost:** a higher count after an edge's loss. The vote itself is [still missing](../visits.md#one-silent-edge).
