# One token passed for an HLS audience

- **Found by** a model-made test of the front door.
- **Showed:** five visits of one token made a calm close 64 s late and `forced`.
- **Cause:** each visit was a name, and the wait counts names.
- **Fix:** a visit is a run under its token's name.
- **Test:** `DoorsVoters.OfOneTokenDoNotPassForAnAudience`.
- **Cost:** [Visits](../visits.md) has the design and its costs.
