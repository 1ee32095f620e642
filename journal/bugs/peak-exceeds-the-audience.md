# `peak_viewers` counted viewers twice

- **Found by** a model-made test of records, on real processes.
- **Showed:** 40 viewers who moved between edges gave a peak of 60.
- **Cause:** each report was spread over the 5 s before its arrival, and the edges' reports were out of step.
- **Fix:** edges count the pictures that they send by index. The log sums those, and the peak is the highest median of a block of 5 s. A mean would count the few pictures that a moving viewer gets from both edges. Reports are numbered and repeated until the log has them, so a failed leader loses none, and a stopping edge sends its last.
- **Tests:** `UsageUnderFaults.AnAudienceThatMovesSwellsNoPeak` and `UsageUnderFaults.LeadersThatFailLoseNoneAndCountNoneTwice`. Both were later seen to fail with the fix taken out.
- **Cost:** in format 10, a step and an answer for each report, where one step summed a second's. A battle keeps a minute of counts, and a number for each edge. A stopping edge waits up to 0.5 s for its answers. An edge that crashes still loses its last 5 s, which only a write before each picture could prevent.
