# A lobby's free vote was told to come again after the start

- **Found by** a model-made review of the fixes to votes.
- **Showed:** in a tally's outage, a free vote in a lobby got a 503 that said to send it again "once the battle has started". But the edge holds the first copy, whose [refusal binds that ID](refused-vote-counts.md).
- **Cause:** the advice was written for gifts, which do wait for the start.
- **Fix:** only a gift gets it. `forbidden` remains the documented verdict for a vote that came in the lobby.
- **Test:** `Door.ALobbysFreeVoteThatMustBeRetriedIsNotToldToWaitForTheStart`.
- **Cost:** none.
