# After a full stop, an audience that was shut out passed for none

- **Found by** a model-made reading of the close, and then shown on real processes.
- **Showed:** all edges and stage members restarted 2 s before zero, and the proxy let nobody in for 25 s. All twelve timely votes were `closed`, under `exact`. A load balancer that is slow to notice returning edges would do the same.
- **Cause:** the census is in memory, and an empty one looked like a battle without voters.
- **Fix:** the leader keeps the size of the sample in the log, rounded down to a power of two. The next leader does not close until it knows of over half as many, or a playlist is asked for. It stops expecting them if it has had other voters for a minute before zero.
- **Test:** `Voters.AreAwaitedAfterAStopOf*`, `HttpVoters.AreAwaitedIfNoneIsHeardSince*`, `LostEdge.ItsVotersAreMissedAfterARollingRestart*` and `tests/bugs/record/voters-forgotten-by-a-full-stop.mjs`.
- **Cost:** a step in the stage's log when a battle's voters double or halve, between 4 and 64, and four bytes for each battle in a snapshot. If most voters give up during such a stop, the result is `forced`.
- **Later:** [a few who were back ended the wait](few-return-after-a-full-stop.md).
