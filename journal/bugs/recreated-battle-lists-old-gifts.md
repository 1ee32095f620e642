# A battle that was created again after a loss listed the lost battle's gifts

- **Found by** a model-made test of the fixes for logs that go back.
- **Showed:** a battle had its gift list but no stored result when `--accept-loss` forgot it. The platform created it again. Its final was right, but its list was the old one, and its counted gift read as not counted.
- **Cause:** a list with another serial gave way only once it was due to be dropped.
- **Fix:** one with a lower serial also gives way if it has no result.
- **A sibling,** from the same test: lists that 0.4.0 stored have no serial, and never gave way on a member that was down over their drop and the reuse of the ID. Once due, they now give way to a battle that was created after them.
- **Test:** `Rewound.ABattleThatIsCreatedAgainListsOnlyItsOwnGifts` and `Store.ALedgerOfFormat4PassesForItsOwnBattleButNotForALaterOneWithItsId`, which fail without the fixes.
- **Cost:** none.
