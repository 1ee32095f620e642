# NewToken refused a host's token

**Found by** a model-made test of the web pages.

**How it showed.** A host's page could open `/v1/watch` with her token, but its renewal on that socket was `forbidden`.

**Cause.** NewToken had a check of its own.

**Fix.** Both ways turn a host's token into a spectator's grant.

**Test.** `OpenSockets.AfterItsTokenExpiresAViewerWatchesOnAndItsVotesWaitForANewOne`, which wanted the refusal, and now wants the vote refused.

**Cost.** None.
