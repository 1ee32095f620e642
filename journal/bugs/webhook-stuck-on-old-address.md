# Results stopped reaching a webhook whose name has many addresses

- **Found by** a model-made test that followed public reports about libcurl.
- **Showed:** after the address that had taken a post left a list of six, or moved to its end, no post arrived.
- **Cause:** a post passes over all addresses but the one that last answered. libcurl 7.88 moves on by one address each time that it is run, and sets no timer for the next, so the call slept until its deadline. It had dialled nothing, and so learnt nothing.
- **Fix:** libcurl is run again without a wait whenever it has come to another address. That also covers addresses whose `connect` fails at once.
- **Test:** `tests/bugs/field/webhook-stuck-on-old-address.py`, with 40 addresses.
- **Cost:** one more turn of the calls' thread for each address.
