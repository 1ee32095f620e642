# A dead `feeds_url` turned results back to a silent address

**Found by** a model-made test of the clients.

**How it showed.** Up to 9 of 20 results went first to an address that had been given up.

**Cause.** Both URLs shared the choice of address.

**Fix.** Each has its own.

**Test.** `tests/bugs/clients/dead-feeds-url-delays-results.mjs`.

**Cost.** None.
