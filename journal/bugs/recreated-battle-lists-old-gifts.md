# A battle that was created again after a loss listed the lost battle's gifts

- **Found by** a model-made test of the fixes for logs that go back.
- **Showed:** a battle had its gift list but no stored result when `--accept-loss` forgot it. The platform created it again. Its final was right, but its list was the old one, and its counted gift read as not counted.
- **Cause:** a list with another serial gave way only once it was due to be dropped.
- **Fix:** one with a lower serial also gives way if it has no result.
- **What remains:** lists that 0.4.0 stored have no serial, and so never give way. That was read, and not tried.
- **Test:** `Rewound.ABattleThatIsCreatedAgainListsOnlyItsOwnGifts`, which fails without the fix.
- **Cost:** none.
