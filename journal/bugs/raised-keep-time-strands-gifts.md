# Raising `keep_vote_ids_s` left resent gifts without a verdict

- **Found by** a model-made test of the operator's tools.
- **Showed:** after a tally cell's removal a resent gift was `already_counted`. Once the setting was raised, it was `unavailable`.
- **Cause:** the edge took the larger of the battle's time and the present setting, and so sent the gift to a cell that was gone. The stage goes by the battle's time alone.
- **Fix:** the edge does too. Old battles have no time of their own, so a gift also goes straight to the ledger whenever its battle is final and the fleet lacks one of its tally cells.
- **Test:** the last step of `Disks.ARetryExpiresOnceItsTallyCellIsRemoved*` was seen to fail.
- **Cost:** none.
