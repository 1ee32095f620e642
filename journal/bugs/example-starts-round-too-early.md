# The example started rounds before their audience could come

- **Found by** a model-made test of the clients and commands.
- **Showed:** viewers reached each round 10 s into its voting. By reading, `capped` was printed as "no result", and an installed copy did not start.
- **Cause:** the next battle was created at the final, while the result still showed. The folder had no `package.json` to mark its modules.
- **Fix:** each battle names its successor at creation, and that is created once it has ended. The bracket waits likewise.
- **Test:** `backend.test.js`, which runs a copy outside the checkout.
- **Cost:** none.
