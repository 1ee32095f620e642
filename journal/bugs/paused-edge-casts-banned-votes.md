# A paused edge cast a banned viewer's votes

- **Found by** a model-made test of the fixes to kept votes.
- **Showed:** 40 votes that were tapped after a ban were answered `forbidden`, and decided the battle.
- **Cause:** the viewer's first edge had stood still. It woke, and read the votes before the news of the ban.
- **Fix:** just after a stall, a vote whose voter can be banned waits for the stage's word, as it does at a cut-off edge.
- **Test:** `AKeptVote.ThatLayUnreadAtAPausedEdgeDoesNotCountAfterABan`.
- **Cost:** for 0.75 s after a stall such votes get `retry`, and count up to a second later.
