# Many finals at once delayed small gift lists

- **Found by** model-made tests of storage and of votes.
- **Showed:** with 2,400 battles closing together, the last list took 7 to 10 s.
- **Cause:** eight copies ran at a time, each with a synced transaction of its own.
- **Fix:** a copy's first stretch is 256 gifts, and 128 such copies run at once beside the eight large ones. All pages that are ready go in one transaction.
- **Test:** `GiftLedgers.OfManyBattlesThatEndTogetherAreListedInASecond`.
- **Cost:** a large ledger takes one more round trip. `AskGifts` has a limit.
