# A store of an abandoned history passed for the present one

- **Found by** a model-made test of the fix for [abandoned-before-upgrade](abandoned-before-upgrade.md), on real processes. A simulator test had shown it for a store that is restored without its log.
- **Showed:** a cell goes back under 0.5.0 and is upgraded. A stage member is restored from the abandoned time, and killed just after it has dropped its log. It then turned ready, and served abandoned battles as `exact`.
- **Cause:** results of earlier releases have no era, so only their number judged the store. The doubt that came with the dropped log was in memory.
- **Fix:** every store is compared with the others when it is opened, by what its results are: the ID, serial and close time at the newest sequence that both have. Nothing is read, copied or added until then.
  It passes if a majority has its newest result, or nobody in reach has another. It is copied anew if a majority has another. In between it waits, and says so.
- **Rejected:** a marker file for the doubt, which leaves a store that comes without its log. And asking the log, which forgets retired results.
- **Not covered:** a store that an earlier release had already continued with the present results. It differs only in its middle. It keeps the abandoned result and lacks the present one, so `ContinuedStore.IsCopiedAnew` is expected to fail.
- **Tried for that:** comparing the older results in the background, 256 at a time, and giving a store up only if a majority agrees on another stretch. That passed the stage's tests, this one included, but was not run against the rest and is not in the product.
  A large store would still give such results for hours.
- **Tests:** `Rewound/StoreOfTheSameEra.*`, `StoresThatTie.WaitAndSayWhy` and `Rewound.AStoreThatWasAbandonedUnderFormat5IsCopiedAnew`. All fail without the fix.
- **Cost:** one round trip and two row reads for each shard and peer, at each start.
