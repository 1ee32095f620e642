# One member's backup from an abandoned history spoiled its cell

- **Found by** a model-made test of the fixes for logs that go back.
- **Showed:** all machines go back to one backup. Later one member is restored from a backup that was taken after that one, but before the restore. Running battles ended `lost`, and gift lists were `unavailable`.
  A test of the log alone then showed worse, in eight stories of nine: members applied different entries at one index, never caught up, or crashed as the abandoned log won an election by all. That holds for a tally too.
- **Cause:** both histories used the same terms, indexes and sequences, so nothing told them apart.

## The rule

A cell can go back only through an election by all, so each one begins something that no other history has.

- **The log.** Such an election takes its term from the members' middle clock. What was given up is then the tail of an earlier term, which Raft replaces. A follower whose snapshot contradicts its leader drops its log and gets a snapshot.
  If the clocks went back too, the abandoned log has the later terms. It still cannot win while a majority of running voters shares a roll that it lacks.
- **The store.** After such an election the leader compares the stores with the log once, skips results if the log has gone back, and begins an *era*. The shard keeps each era's last sequence, and a mark names its era.
  A store beyond its era's end is set aside, and nothing is taken from it.
- **Gift lists** note when their battle closed, since two histories can close one battle with different gifts.

**Rejected:** a running hash in the marks. A store that is merely ahead has no hash to differ from, and the log would have stayed open.

**A failed attempt:** at first a candidate withdrew whenever a majority named admissions that it did not count. Seed 836 of the random restarts then had no leader for good, as those members did not count each other either.

**What this left open** has fixes of its own: [wrong clocks](clock-once-ahead-revives-backup.md) and [a restore before the upgrade](abandoned-before-upgrade.md). Results that were abandoned under format 5 have no era, so [stores are compared](killed-between-log-and-store.md) too.

**Tests:** `Log/Abandoned.*`, `Rewound/AbandonedStore.*`, `Rewound.ABattleThatClosesAgainListsTheGiftsOfItsSecondFinal` and `tests/bugs/storage/backup-of-abandoned-history.py`.

**Cost:** a term takes 6 bytes where it took 1, twice in each stored entry. A shard keeps about 10 bytes for each election by all. Format 6, and link version 6.
