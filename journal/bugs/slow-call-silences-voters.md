# One slow call made every voter seem silent, and the close came 5 s late

- **Found by** one run of three of `scenarios/blackout.toml` at 0.002, shortly before 0.7.0. A battle closed 5,121 ms late, where 1 s is allowed.
- **Wrong guesses:** that 0.7.0 had brought it, and that the scenario's lag had [passed for a jam](lag-delays-close.md). In 28 traced doubts of a jam, none held.
- **Showed:** with a lag of 150 ms that begins 50 ms before a close, 0.6.0 and 0.7.0 each closed over 5 s late in three runs of three. In traced runs on busy cores, three battles also closed 1.8 to 4.8 s late with no lag on.
- **Cause:** an edge dates a pong by the call that it is answering, so the date is early by that call's delay. Each mark replaced the last. If the call at the deadline was slower than the one that had the voters pinged,
  all of them moved back to before the last second. The close took them for cut off, and waited 4.5 s more. The first run was not traced, but 5,121 ms is that wait, a call's period and the 0.36 s that its lag adds to any close.
- **Fix:** a roll keeps each voter's latest date. Every one of them is a time at or after which the voter was heard, so no vote is at risk.
- **Test:** `Voters.AreNotMissedWhenALagBeginsJustBeforeTheClose`. On real processes, the same lag then kept the limit in three runs of three.
- **Cost:** a search in at most 128 voters for each voter of a mark.
