# A banned viewer's votes of a cut's first half second count

- **Found by** a model-made test of the fixes to kept votes.
- **Showed:** of 100 votes that were sent after a ban and answered `forbidden`, 8 to 10 were in the final.
- **Cause:** until the edge notices the cut, it sends votes on. They lie in its connection, and reach their lane when the cut heals. Lanes know no bans.
- **Test:** `AKeptVote.FromTheFirstMomentOfACutIsNotBothRefusedAndCounted`.
- **Fix:** [lanes store refusals](refused-vote-counts.md).
- **Considered first:**
  - Noticing the cut sooner. The first vote is sent before anything can show a cut, so no rule at that edge is enough, short of asking the stage before every vote.
  - Looking a banned viewer's ID up with a quota of 0. Such a vote finds its lane only in a battle that limits free votes, and a look during the cut still precedes the first copy.
  - Storing the refusal under the vote's ID at its lane, so that the first to arrive decides. That is what was built. It needed a new kind of vote in batches and in the lanes' sets of IDs.
