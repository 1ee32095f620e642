# Renewed tokens and passers-by hid a majority that was cut off

- **Found by** a model-made test of the close, on real processes.
- **Showed:** 12 of 20 viewers were cut off, and the other 8 each took one new token with a fresh `jti`. All 12 timely votes were `closed`, under `exact`, with no node's fault. Viewers who passed by one at a time did the same. After a full stop, one viewer who kept renewing ended the wait for 39.
- **Cause:** the silent were a head count, but those who were heard added up over the whole wait, goodbyes included. A renewal is a goodbye and a new voter.
- **Fix:** samples say how long each voter has stayed. Those who are heard count by the most that were there at once (`calls::most_at_once`), in the close's majority and after a full stop.
- **First tried:** that peak against the sum of the silent. A model-made test forced a calm battle with six passers-by whose sockets were reset (`brief-passers-force-close.mjs`). Now a sum is compared with a sum, and a peak with a peak, and either majority is awaited.
- **Left:** voters whose sockets end before their second pong are not known to have been there at once, so only their sum counts. `tests/bugs/record/newcomers-reset-and-outnumbered.mjs` shows that, on 0.7.0 too, and is expected to fail. They look just like the passers-by of the first try.
- **Not chosen:** counting only the goodbyes of those who were there before the silence. A crowd that comes later and leaves at zero would then count for nothing against four dead phones.
- **Test:** `Voters.WhoAreCutOffAreNotOutnumberedByPassersBy`, `Voters.AreAwaitedAfterSuchAStopThoughManyPassBy`, `tests/bugs/record/renewals-hide-cut-off-voters.mjs` and `one-renewer-ends-the-wait.mjs`.
- **Cost:** links changed, by four bytes for each sampled voter. A majority that falls silent for good now forces the close however many pass by afterwards.
