# A held-up copy of a counted vote undid a sign-off

- **Found by** a model-made test of the core under faults.
- **Showed:** ten HTTP voters had a vote wait at a paused edge, got it counted at another, and signed off. The first edge then read it, and all ten were unheard.
- **Cause:** a request was dated when it was read, and any use after a sign-off reopened the visit.
- **Fix:** a vote enrols its visit when it is read, but reopens it only if it is `counted` or told to retry.
- **Test:** sim: `HttpAudience.StaysHeardThoughAnOldCopyOfAVoteComesAfterItsSignOff`.
