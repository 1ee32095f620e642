# After a stage's restore, a guest's counted gift was told to refund

- **Found by** a model-made test on real processes, in three runs of three.
- **Showed:** a guest won an `exact` final with a gift. The stage was restored from before her seating, so the battle became `lost`, and the resent gift was `unknown_host`.
- **Cause:** after the close, an edge refuses a gift for a host whom the battle lacks, and asks the ledger whether it counted for another. If the ledger could not tell, the refusal stood.
- **Fix:** it stands only if the ledger shows that the gift is not in the final. Otherwise the answer is `expired`. So is that to a counted vote whose host a lost battle has forgotten, which got 503 for good.
- **Not taken:** `expired` for lost battles alone. An exact battle can lose its ledger too.
- **Test:** `ARestoredStage.RefundsNoGiftOfAGuestWhomItHasForgotten`.
