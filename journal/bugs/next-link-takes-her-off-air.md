# A valid link for her next battle took a host off the air

- **Found by** a model-made test of the hosts' page.
- **Showed:** her page stopped in mid-vote when it got her next battle's link, if her present token had expired or her network was down for 3 s. So did a renewal that named the battle before hers.
- **Cause:** the page took "could not find out" for "that battle is not on her way", and searched only forwards.
- **Fix:** it searches both ways, waits for an edge's answer, and stops her only on a clear no. The search no longer starts a renewal.
- **Test:** "a link on her way keeps her on air though it is an earlier one, or the page cannot read her battle" in `tests/web/host-page.test.js`.
- **Cost:** once her token for one battle has expired, a link for any other battle passes for that of her next one.
