# A host was not told who won

- **Found by** a model-made test of the hosts' page.
- **Showed:** with `result_s` 0, after an outage, or when the next battle had no seat for her.
- **Cause:** her page never showed the last battle's result, and a refusal by the next battle dropped the view.
- **Fix:** it shows that result as the player does, and keeps it if the next battle goes on without her. The same line names a forfeit, where the picture gave her a false margin.
- **Test:** `tests/web/host-page.test.js`, "she keeps the result when the next battle goes on".
- **Cost:** none.
