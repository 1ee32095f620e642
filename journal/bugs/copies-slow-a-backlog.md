# Copies of votes make a backlog on a slow tally disk last over twice as long

Fixed.

- **Found by** `Calls.AFarEdgeWithABacklogOrTheRelaysAboveIt/Flaps` under `DUELCAST_RESHUFFLE`, in 4 of 100 shuffles. It has been shown only in the simulator.
- **Showed** as "waited in vain for the result". The result does come, after 40 to 43 s where the test waits until 40 s. It is `exact` and has every timely vote. The tally had decided 27,000 to 30,000 votes, where 10,000 gifts and under 1,000 free votes were cast.
- **Cause:** from 16 edges on, a small batch goes through a relay. The edge cannot tell a slow leader from a dead relay, so `BatchSender` races copies along its other ways. The lane logs each copy, which slows its disk further. A copy that wins refills the budget for copies. No vote counts twice.
- **Measured:** the close of a battle with 4 s of voting, whose tally's disks need 10 s for a backlog. Nothing else fails. Each row has six shuffles.

| Edges | The close, in s | With copies turned off |
|---|---|---|
| 6 | 12.4 to 12.7 | 12.4 to 12.7 |
| 16 | 15.2 to 20.7 | 12.4 to 12.7 |
| 56 | 16.9 to 28.6 | 12.4 to 12.7 |

- **Fix:** once a lane's oldest entry has waited 250 ms, its leader keeps hashes of the votes under way, and answers a copy when their entry is applied. If that entry refuses the vote, the copy goes back to its sender and comes again. Turning copies off is no fix, since they are how votes get round a broken way.
- **Test:** `Close.WaitsNoLongerForABacklogThatGoesThroughRelays`, whose close with 16 edges must come within 14 s, and the tally's `CopiedVotes`.
