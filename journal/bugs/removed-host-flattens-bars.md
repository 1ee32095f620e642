# A removed host still led the bars

- **Found by** a model-made test of pictures, on real processes.
- **Showed:** after a host with 100,000 points was removed, the winner's bar stayed empty.
- **Cause:** the bars had their own rule for who leads.
- **Fix:** they use `rank_sides`, as the headline does, among the sides that still play. A side that gives up keeps its card, and so still counts.
- **Tests:** `Match.TheBarsGoByTheSidesThatStillPlay`. Each was later seen to fail with the fix taken out.
- **Cost:** it needs `codec_version` 6.
