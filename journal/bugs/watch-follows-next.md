# `watch` followed to the next battle wrongly, or not at all

- **Found by** a model-made test of the clients and commands.
- **Showed:** it kept the last battle's names, so a vote went to another host than it said. It exited if it had signed its own token, or if the next battle lacked its size. After its token's expiry it took votes and said nothing.
- **Cause:** it joined the next battle blind, with the first one's token and size, and took any answer for the current battle's names. The C++ viewer dropped TokenAnswer.
- **Fix:** it reads the next battle first, with a token for it, passes over those that have ended, and takes the nearest size. A vote keeps the name that it was cast for. Votes that it gives up are named.
- **Test:** `Commands.WatchFollowsToABattleWithOtherHostsAndSizes` and `WatchSaysThatALapsedTokenCastsNoVote`.
- **Cost:** one HTTP call before the next Join.
