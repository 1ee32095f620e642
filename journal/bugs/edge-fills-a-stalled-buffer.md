# An edge filled a stalled viewer's buffer

- **Found by** load runs of viewers who are slow and also stall. [The first cure](../stall-backlog.md) changed only the C++ client, which also hid the bug from load runs.
- **Showed:** a viewer that read its backlog after a stall got more than the bitrate cap, and stale bars.
- **Cause:** a receive buffer acknowledges everything, so the edge sends on until it misses a report. It asked for one in 16 segments, which is 4 to 16 s. Only a viewer whose link was proven narrow reported each, and a stall or a busy edge undid that proof.
- **Fix:** the backlog itself is bounded, with no proof needed.
  - It plays for 3 s at most. Of B seconds that are read at s times the bitrate, B - s are left after the first second. They pass the cap by (B - s)(1 - 1.1 / s), which for B = 3 is under its burst of 0.51 s at any s.
  - It is no more than the viewer reads in a second, by the delay of its last reported picture. A delay of over two periods is left out, so that a jam draws no more reports.
- **Load runs** play such a viewer again: their stalling viewers no longer reconnect.
- **Tests:** `Backlog.ASlowReaderKeepsTheCapAndAFreshBarAfterAStall` and `Reports.ASlowReaderIsSentNoMoreBetweenThemThanItReadsInASecond`.
- **Measured** with 2,000 such viewers for 45 s at 250 ms, one run each: `bar_fresh` broke 153 times and `bitrate` 157 times with a report in 16 segments, and neither with the fix.
- **Cost:** a fast path reports one segment in 11 at 250 ms, in 5 at 500 ms and in 2 at 1 s. A report costs a third of a thin segment, so by computation that is 1%, 4% and 14% more work for thin viewers.
- **Side effect:** the close took voters for cut off at once only if no report lay between their losses. With more reports, seven who lost their links a second apart lost their votes. Any 3.25 s now count as at once.
- **Failed attempts:** a report every 2 s cost viewers of nearly full edges some pictures at 500 ms. A report of each segment after any delay of a quarter period also hit clients that were only busy.
- **Second side effect:** a client that leaves out the rare reports had to be asked again three times as often, and fell 3.5 s behind in a minute. `Reports.OneThatNeverComesIsAskedForAgain` was eased at first, and is now as it was. Such a client is asked for a report of each segment.

## Still open

The C++ client adds its link's time to a tap's age, which keeps `switch` for a slow viewer who taps as its edge dies. Other clients do not, and a new edge cannot know the link before its first picture.
