# A free vote's late retry is `expired`

**Open.** 0.9.0 called it a limit, and a model-made review of the promises listed it again.

- **Shows:** over `keep_vote_ids_s` after the final, a resent free vote does not learn whether it counted. The final is right, and the answer says only that the fate is unknown.
- **Why no small fix exists:** to answer `already_counted` or `closed` without error is to know the set of counted IDs. Clients draw those at random, so n of them take at least log2 of (2^128 choose n) bits, or about 13 bytes each for 30 million.
  A smaller filter gives wrong lasting answers, which is worse than none. Any store of bounded size must so at some age say that it does not know.
- **What would narrow it:** storing free votes' IDs with the result, as gifts' are. That is 400 MB on each stage member for one finale, and at the ledger's 6 s for a million it would hold the lanes' room for 3 minutes more. It was not built.
- **Also thought through, and not built:** lanes could keep dropped IDs for as long as they have room to spare. That only moves the age. And a stage that is restored from before the close takes such a battle for open, so those lanes would answer `closed` before its close.
- **Test:** `Door.AFreeVotesRetryLearnsItsFateLongAfterTheFinal` is expected to fail.
