# A new fleet would have run in the format before its own

- **Found by** a model, on reading the code as format 10 was begun.
- **Showed:** by reading only. Nodes start in the oldest format that they write, and `found` did not change that. In 0.9.0 the two were the same, so leaving out the manual's `finalize` did no harm. From format 10 on it would leave fixes switched off.
- **Cause:** founding and finalizing were separate steps.
- **Fix:** `found` raises the format if it saw every cell empty, unless a node that answers has an earlier release or another fleet file.
- **Test:** `tests/bugs/operator/finalize-trusts-old-file.py` demands the newest format after `found`.
- **Cost:** one more question to each node.
