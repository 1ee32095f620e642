# Links got untrue messages, or stopped at a take-down

- **Found by** a model-made test of the pages in Chromium.
- **Showed:** a wrong signature was called expired, and a cut token a spectator's. A room link was dead once a battle in its chain was taken down.
- **Cause:** "expired" was the last resort, and only an open run followed a take-down's `next`.
- **Fix:** a link has expired only if `exp` has passed or it has worked before. Every ended battle's `next` is followed, unless they form a ring.
- **Test:** `page.test.js` ("an old link leads past a take-down").
- **Cost:** none.
