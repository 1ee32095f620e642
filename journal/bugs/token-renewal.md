# A token's renewal stranded votes and stopped the player

- **Found by** a model-made test of the clients and the pages.
- **Showed:** a token with a newline was refused 22 times a second. An error page ended the run. A refusal of the old token that crossed the new one left the player waiting for good. A NewToken that was `rate_limited` was lost. A gateway's 502 in JSON was a lasting refusal.
- **Cause:** the client took whatever its listener or an HTTP answer gave, and every TokenAnswer as that of its newest token.
- **Fix:** tokens are trimmed, and a listener's must look like a JWT. Useless renewals back off to 2 s. `ok` ends a renewal. A NewToken that is put off is repeated, and `forbidden` is no verdict meanwhile. Only an edge's own codes, with their status, are refusals.
- **Test:** `new-tokens.test.js`.
- **Cost:** none.
