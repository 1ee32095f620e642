# A redial between two battles ended a `Call` for good

- **Found by** a model-made test of the clients.
- **Showed:** `unknown_battle`, if `next` was named and not yet created.
- **Cause:** the client took every refusal for the end.
- **Fix:** once it has followed a `next`, it repeats such a dial.
- **Test:** `tests/web/call.test.js`.
