# A full table of tokens refused the votes of all others

**Found by** a model-made review.

**How it showed.** With 900,000 tokens remembered, an edge answered every other token `rate_limited`.

**Cause.** The table refused newcomers in order to forget no debt.

**Fix.** It forgets the half that owe least, so those who vote most stay limited.

**Test.** `VoteAllowances.AFullTableTakesNewTokensAndKeepsTheLargestDebts`, which replaces a test of the refusal.

**Cost.** One pass over the table for each 450,000 newcomers, with 14 MB for a moment. Its time was not measured.
