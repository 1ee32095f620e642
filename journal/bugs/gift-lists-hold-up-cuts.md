# On a slow disk, storing gift lists holds up other battles (open)

- **Found by** `bench/run hiccups stage-disk-stall`, in one of 25 runs on shared cores. Two others broke `switch` while their generator was 1.7 s late or more, and the rest healed.
- **Showed:** 45 bridges, 26 s after the stall and 2.6 s after the scenario had ended all its battles. The stall had no part in it.
- **Narrowed:** on disks of 150 kB/s, eight battles with gifts ended together. Bridges came about 7 s later in two runs of two, and votes waited up to 8 s.
  None came with free votes, with 250 kB/s, with fast disks, or with no early end. Each of those is one run.
- **Cause,** by those runs and not by a trace: ended battles go to the results store with their gift lists at once. The log shares that disk, so a cut's commit waits behind them until it is too old to show.
- **Not tried:** pacing the store by the log's commit times. The simulator could not check it, as its results store costs no disk time.
- **Test:** `tests/bugs/storage/gift-lists-hold-up-cuts.py`, which is expected to fail.
