# A vote beyond the limit, under a lapsed token, left its voter unheard

- **Found by** a model-made record of clients' requests.
- **Showed:** 5 of about 1,000 calm closes stated an unheard voter who had every verdict.
- **Cause:** any `forbidden` after a `retry` counted as a vote given up, since a new token may have other rights.
- **Fix:** that holds only if its role, `sub`, battle or room differs.
- **Test:** sim: `OneName.IsHeardThoughAVoteThatItHadToRepeatIsForbidden`.
