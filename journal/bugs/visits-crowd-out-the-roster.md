# One token's visits pushed the real voters out of the roster

- **Found by** a model-made test of the front door.
- **Showed:** after 810,000 sign-offs of one token, an outage lost the others' timely votes.
- **Cause:** each visit was a name, so the roster halved its sample again and again.
- **Fix:** visits share their token's name, and an edge keeps 32 for each.
- **Test:** `DoorsVoters.OfOneTokenAreFewHoweverManyVisitsItDraws`.
- **Cost:** further visits of a name count as one voter, who stays unheard.
