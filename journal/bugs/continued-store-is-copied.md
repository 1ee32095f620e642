# An empty member copied abandoned results, and the present ones were lost

- **Found by** a model-made reading of [the stores' recheck](continued-store.md), and shown on real processes with 0.5.0 and 0.7.0.
- **Showed:** under 0.5.0 a cell is restored. One member then gets its store of the abandoned time back, and goes on with it. At the upgrade another member has an empty disk.
  In two runs of four the abandoned final was served, a published one was 404, and `status` exited 0.
- **Cause:** a store was copied from before its recheck had passed. The copy was a second vote for the abandoned result, so the sound store was set aside.
- **Fix:** a result from before the shard's first era is passed on only once the recheck has passed it. If two stores differ and no majority can judge, both members are `faulty` and name each other, and the empty one waits.
  Five runs of five then answered 503 for both finals, and were right once the restored member's folder was gone. Five without the abandoned store needed no operator.
- **Rejected:** that rule for all results. Eras already tell the histories of later releases apart, and every new disk would wait for hours after a rolling restart.
- **Test:** `LongStoresOfEarlierReleases.AreNotCopiedWhileTwoDifferAndSayWhy`, which fails without the fix.
- **Cost:** while a cell keeps results of 0.5.0 or earlier, an empty member waits until one other has finished its recheck. That is up to three hours after that one's start, with 26 million results.
- **Beyond it:** if the only sound member of three is out of reach too, the recheck passes, as no member in reach has another result.
