# A backlog of votes on two connections held pictures back

- **Found by** the simulator, at seeds 9203282 and 9205202 of 283b043.
- **Showed:** tens of seconds after an outage, a viewer was sent a bridge that no fault explained.
- **Cause:** the connection with the picture pays for the answers on both, so pictures fall behind while two are open. The second should close 5 s after the first has last failed. But its own late answers counted as a failure too, and so kept it open for as long as the backlog lasted.
- **Fix:** in both clients, only the first connection's failures keep the second.
- **Tried before:** once a picture is nearly too old, taking the time that it lost from the small messages' share. With segments of 1 s that only put the bridge off by 6 s.
- **Test:** `HardPaths.ABacklogOfVotesOnTwoConnectionsCostsNoPicture`, and the trace "Nor do the second's own failures".
- **Cost:** a backlog is answered by one connection, at the rate that the bitrate cap leaves.

## A test that failed once in 150 reshuffles

`SecondConnection.Carries*` gave the first backlog 5 s. The first edge says `retry` after 3 s, and the cap lets 19 answers a second pass, so at ten votes a second the backlog lasts 5.0 to 5.2 s.
The test now works that time out: 3.5, 4.3 and 5.3 s for its three rates.
