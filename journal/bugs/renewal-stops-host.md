# A renewed token took a live host off the air

- **Found by** a model-made test of the pages.
- **Showed:** her address named the second battle of an evening. A new token in the third stopped her camera, with no message.
- **Cause:** both pages knew only their first battle and their present one.
- **Fix:** an address may name any battle that led to the present one.
- **Test:** `tests/bugs/pages/renewal-stops-host.mjs`. The player's half has no test.
- **Cost:** none.
