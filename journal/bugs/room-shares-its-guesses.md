# One token's unknown battles kept its room's votes out of a result

- **Found by** a model-made test of the fixes to votes, on real processes and with no fault.
- **Showed** in three ways, each at an edge that lacked the battle:
  - A spectator read 2,000 made-up battles a second. Five voters of its room got 429, and then 503 until the close. The result was `exact`, 0:1 in place of 5:1, with no unheard voter.
  - A viewer sent 2,000 votes for made-up battles and left. Seconds later, 6 to 11 of 40 new battles of its room lost their vote. 0.9.0 lost none.
  - A vote whose only attempt was answered `rate_limited` was in the final. In 0.9.0 it was not.
- **Cause:** all tokens of a room shared one limit on unknown battles. [An earlier fix](refused-vote-counts.md) left that in place, and had the edge keep each vote that met the limit.
  The stray votes were then kept too, and used up the limit again each second.
- **Fix:** each token has its own limit, on distinct IDs. An edge keeps a vote only if it answers `retry`. It asks for a battle's kept votes if any one of their tokens may ask.
- **Tests:** `AFirstVote.CountsAtOnceThoughAnotherTokenOfItsRoomNamesTooManyUnknownBattles`, `AFirstVote.ThatWasRateLimitedDoesNotCount` and `AFirstVote.DoesNotWaitBehindTheStrayVotesThatAnotherTokenLeftInAnOutage`.
- **Cost:** each token, and no longer each room, can have an edge ask a stage for 32 unknown battles a second. By default a token may cast about as many votes.
