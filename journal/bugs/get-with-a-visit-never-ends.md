# The JavaScript client misread a path's query and a numeric `sub`

- **Found by** a model-made review, and then a model-made test of the clients.
- **Showed:** `viewer.get` with `?visit=` was `unauthorized`, or renewed its token without end. By reading, two long numbers passed for one `sub`, so a vote could count twice.
- **Cause:** it appended a second `?`, and parsed the number as a double.
- **Fix:** it appends `&`, and keeps the number's digits.
- **Test:** "a path may have a query of its own" and "two long numbers are two subs" in `tests/integration/new-tokens.test.js`.
- **Cost:** none.
