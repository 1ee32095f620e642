# A renewed token took a live host off the air

- **Found by** a model-made test of the pages.
- **Showed:** her address named the second battle of an evening. A new token in the third stopped her camera, with no message.
- **Cause:** both pages knew only their first battle and their present one.
- **Fix:** an address may name any battle that led to the present one.
- **Test:** `tests/bugs/pages/renewal-stops-host.mjs`. The player's half has no test.
- **Cost:** none.

## Again, once feeds were copied into the next battle

- **Showed:** the test failed in 15 of 16 runs on a busy machine. Segments of 250 ms were the first suspect, wrongly.
- **Cause:** the next battle lists her as feeding while her page is still at the last one's result. An app that then named that battle in the address stopped her.
- **Fix:** the page follows `next` from its present battle before it takes an address for another one.
- **Cost:** an unrelated battle's address stops her after a request, and after 2.5 s if no edge answers.
