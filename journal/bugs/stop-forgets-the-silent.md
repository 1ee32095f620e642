# Voters who were cut off well before a stop were forgotten

- **Found by** a model-made test of the close, on real processes.
- **Showed:** the proxy let nobody in. The edges restarted 9 s later, and the stage members 5 s after them. All 12 timely votes were `closed`, under `exact`.
- **Cause:** the count in the log took silent voters for gone once their edge or their socket had ended, although the close would have awaited them.
- **Fix:** the count does not fall while most of the census's sample has fallen silent together, by the close's own rule.
- **Also fixed:** after a whole stage cell's restart, an edge that had kept running told of goodbyes up to a minute old, and that crowd passed for the voters who were missed. Only those of the last 15.5 s before the outage count now. The log keeps when that was: going by each leader's last cut forced the close after a quick second handover.
- **Test:** `Voters.WhoWereCutOffLongBeforeTheEdges*`, `Voters.WhoLeftLongBeforeTheStageRestartedSpeakForNobody` and `tests/bugs/record/stop-forgets-the-silent.mjs`. All failed before.
- **Cost:** a majority that vanishes at once forces the close if the whole stage cell restarts in the next minute, and zero comes within a minute of that.
