# With a second address, the call and WHIP failed over UDP

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** answers came from the machine's default address.
- **Cause:** a caller's socket was bound to the wildcard.
- **Fix:** it is bound to the address that her first packet went to.
- **Test:** `tests/bugs/hosts/call-answers-from-another-address.py`.
