# A vote that an edge had no room for forced the close, though its resend had counted

**Fixed for up to a million such votes at one edge.**

- **Found by** a model-made review of the votes. A model-made test then showed it on real processes.
- **Showed:** 200 sockets cast 400,000 votes at one edge while the tally paused for 2 s. The edge held 327,680 and told the rest to retry. All counted long before zero, yet the close was 64 s late and `forced`, with everybody unheard. 0.9.0 did the same.
- **Cause:** the edge remembered only that the battle had lost a vote there, so its mark never passed that time.
- **Fix:** it keeps the bare votes, in a tenth of the memory, and casts them once it has room (`src/edge/votes/shed_votes.h`). Its mark moves on when they are decided. The same run was then `exact`, with nobody unheard.
- **A slip:** the first fix waited until the whole edge had room. A model-made test kept it three quarters full with a dead cell's votes, which forced a healthy battle's close. Each battle's shed votes now go as soon as a new one of its votes would (`Backlog.AViewersVoteThatFoundNoRoomIsCastThough*`).
- **Not taken:** waiting for the resends, since `retry` sends a client to another edge, of whose answer this one never hears.
- **Tests:** `Backlog.AViewersVoteThatFoundNoRoomHoldsNoCloseOnceItsResendHasCounted` was seen to fail. The test that such a vote holds the close for good became two: it does so until it has counted, and for good if it is dropped.
- **Cost:** up to 40 MB more at an edge. Beyond the million, a vote is still dropped, and the result says so by `forced`.
