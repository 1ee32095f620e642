# A large audience hid a lost edge's voters

- **Found by** a model-made test of the close.
- **Showed:** twelve viewers found no other door when their edge died 2 s before zero, while a thousand watched elsewhere. All twelve timely votes were `closed`, under `exact`. So they were if the edge had read them, and no node reached it.
- **Cause:** the four silent voters were looked for in the battle's sample of 64. An edge with under a sixteenth of the audience rarely has four there, and no other edge reported higher ranks.
- **Fix:** calls name the 16 lowest ranks of each lost edge, and every edge says which of them have come to it. Four who have not are awaited. A rank counts as missing only once a call that named it is settled, and until then it holds the close without starting a quiet time.
- **Not chosen:** letting unknown tokens stand for these voters. In a large battle nearly every resume is unknown, so they would hide any edge. Instead, a voter whose rank ends with an expired token is not among the 16.
- **Test:** `LostEdge.ItsVotersAreAwaitedHoweverManyWatchElsewhere`, `LostEdge.ItsVotersWhoHaveMovedIntoACrowdDelayNothing` and `tests/bugs/record/large-audience-hides-a-lost-edge.mjs`.
- **Cost:** links changed. An edge keeps the time of each voter's coming for some minutes. A call grows by 64 bytes for each lost edge until its voters are found. Sixteen are a sample: if a tenth of an edge's voters leave for good and it stays away, 7% of such closes are `forced`, and 0.1% if 3% leave.
- **Open:** clients with a `jti` or without a `sub` that swap a valid token as they move look missing, and force the close if their edge stays away. This fix brought that. `tests/bugs/record/swapped-tokens-force-close.mjs` is expected to fail.
- **Not chosen for that:** tracing such voters by their `sub`. Tokens with a `jti` may share one, so one mover would speak for others who are cut off. Nothing else ties a new token to the old, unless clients were to send both.
