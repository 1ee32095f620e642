# The wait for a call's state outlasted both recipes

**Found by** a model-made test of the clients.

**How it showed.** It failed after 2 s, and nginx left out sound edges for it.

**Cause.** An edge holds it for 4 s, and neither recipe had a rule for it.

**Fix.** Both give it 7 s.

**Test.** `Recipes.OutlastTheWaitForACallsState`.
