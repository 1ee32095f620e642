# An old frame kept the loser crowned

- **Found by** a model-made test of the pages in Chromium.
- **Showed:** after an outage over a battle's end, the last frame from before stayed, with the other host in the lead.
- **Cause:** the result came only in bridges, which are not shown.
- **Fix:** at a run's end, a picture that is not of the result is cleared. The result's line now stays until the next battle is found.
- **Test:** `page.test.js` ("after an outage over the end").
- **Cost:** none.
