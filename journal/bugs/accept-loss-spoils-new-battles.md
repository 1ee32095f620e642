# After `--accept-loss` or a restore, new battles refused their votes and vanished

- **Found by** two model-made tests, of storage and of the operator's tools.
- **Showed:** as many new battles as the lost entries had created answered gifts `closed` or `expired` while voting, and ended `exact` with 0. Some results were never stored.
- **Cause:** the shard gave out numbers again that others remembered: serials that the lanes had sealed, and sequences that the stores had.
- **Fix:** a serial or a ticket is at least the entry's wall time. That also covers a restore, which nobody announces. Sequences must have no gaps, so they go by evidence instead:
  a leader that finds a store's mark above `settled` takes no command, and commits `SkipResults`. Its battles that the store has take their stored result, and others that were voting end `lost`. Nothing is settled until most stores' marks are known.
- **A wrong guess:** a battle's place in the period came from its serial, so serials from the clock no longer spread battles evenly. It now comes from a count of its own.
- **What remains:** see [serials-repeat-with-the-clocks](serials-repeat-with-the-clocks.md). A loss in which no battle was settled leaves no mark to go by, so a removal or a close in the lost entries is then forgotten.
- **Tests:** `Rewound.*` and `*RewoundWithStores.*`, and `tests/bugs/operator/backups-as-printed.py`, which follows the manual.
- **Cost:** a serial takes 6 bytes where it took 1 to 3, in steps, reports and wherever a vote batch changes battle.
