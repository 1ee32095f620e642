# A long stop dropped a final's gifts on every member

- **Found by** a model-made test of the core.
- **Showed:** a fleet was off for longer than `keep_results_days`, with one final still in memory. Its list was then unreadable, and no new member ever became ready.
- **Cause:** the ledger had no result yet, so it was pruned. One missing list then stopped every page of results.
- **Fix:** pruning waits until all logs have caught up, and spares battles in memory. A page goes without a list that its sender lacks. The receiver asks the others, and stores the list as missing if all deny it.
- **Test:** `RecentLedgers.OutliveAStopThatIsLongerThanResultsAreKept`, `DamagedStores.AListThatEveryMemberHasLostHoldsUpNoCopy`.
- **Cost:** a member drops nothing while one of its logs has not caught up.
