# After an accepted loss, stored finals were never posted

**Open.** No fix was tried.

- **Found by** a model-made test of the operator's tools.
- **Showed:** in a cell of one, three battles run, end and are stored while the webhook answers 500. The log loses its end, and the operator accepts that. All three read `exact`, and none is posted.
- **Cause:** `Rewind::look` gives `SkipResults` only the stored results of battles that the log still has, and only those are posted again.
- **A likely fix:** also name the results between the log's last sequence and the store's, up to the limit on waiting finals.
- **Test:** `tests/bugs/operator/accept-loss-drops-webhooks.py` is expected to fail.
