# Voters who renewed a token at zero counted as unheard

- **Found by** a model-made test of the clients.
- **Showed:** 8 of 8 were unheard, though all votes counted.
- **Cause:** the old name's run stayed open if a vote stood refused.
- **Fix:** a renewal moves the run to the new name.
- **Test:** `OpenSockets.AVoterWhoRenewsItsTokenInTheGraceIsHeard`.
- **Cost:** none.
