# A drain that was undone let a voter stay at a full edge

- **Found by** a model-made review of [the fix for full edges](full-doors-without-a-loss.md).
- **Showed:** a socket that was let in for 1.5 s, only to vote, kept its place.
- **Cause:** the drain replaced the reason to leave, and its undoing cancelled the leaving.
- **Fix:** the undoing restores the stay that the socket was given.
- **Test:** `AFullEdge.SendsAVoterOnThoughADrainIsUndoneMeanwhile`.
- **Cost:** none.
