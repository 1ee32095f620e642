# A store of an abandoned history passed for the present one

- **Found by** a model-made test of the fix for [abandoned-before-upgrade](abandoned-before-upgrade.md), on real processes. A simulator test had shown it for a store that is restored without its log.
- **Showed:** a cell goes back under 0.5.0 and is upgraded. A stage member is restored from the abandoned time, and killed just after it has dropped its log. It then turned ready, and served abandoned battles as `exact`.
- **Cause:** results of earlier releases have no era, so only their number judged the store. The doubt that came with the dropped log was in memory.
- **Fix:** every store is compared with the others when it is opened, by what its results are: the ID, serial and close time at the newest sequence that both have. Nothing is read, copied or added until then.
  It passes if a majority has its newest result, or nobody in reach has another. It is copied anew if a majority has another. In between it waits, and says so.
- **Rejected:** a marker file for the doubt, which leaves a store that comes without its log. And asking the log, which forgets retired results.
- A store that differs only in its middle has [a fix of its own](continued-store.md).
- **Tests:** `Rewound/StoreOfTheSameEra.*`, `StoresThatTie.WaitAndSayWhy`, `StoreThatIsOutvoted.*` and `Rewound.AStoreThatWasAbandonedUnderFormat5IsCopiedAnew`. All 15 fail if no mark starts unchecked.
- **Cost:** one round trip and two row reads for each shard and peer, at each start.
