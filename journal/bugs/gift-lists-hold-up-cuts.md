# On a slow disk, storing gift lists holds up other battles

- **Found by** `bench/run hiccups stage-disk-stall`, in one of 25 runs on shared cores. Two others broke `switch` while their generator was 1.7 s late or more, and the rest healed.
- **Showed:** 45 bridges, 26 s after the stall and 2.6 s after the scenario had ended all its battles. The stall had no part in it.
- **Narrowed:** on disks of 150 kB/s, eight battles with gifts ended together. Bridges came about 7 s later in two runs of two, and votes waited up to 8 s.
  None came with free votes, with 250 kB/s, with fast disks, or with no early end. Each of those is one run.
- **Cause,** by those runs and not by a trace: ended battles go to the results store with their gift lists at once. The log shares that disk, so a cut's commit waits behind them until it is too old to show.
- **Fix:** the store wrote all waiting pages in one transaction, and the log's next sync waited for it. A `Window` now sizes each write of gifts or results, and each deletion, by how long the last ones took. It starts at one page, and aims at 0.1 s.
- **Test:** `tests/bugs/storage/gift-lists-hold-up-cuts.py`.

Three runs each, in turn, on four cores of a shared machine:

| | 0.8.0 | With the fix |
|---|---|---|
| Bridged segments, at 150 kB/s | 1.7%, 0.3%, 1.7% | None |
| Stalled time | 15%, 10%, 14% | 0.06%, 0.02%, 0.05% |
| A vote's answer at p99 | 5.6, 5.1, 5.1 s | 0.48, 0.50, 0.42 s |
| From the close to a list of 20,000 gifts, on a fast disk | 0.67, 0.65, 0.68 s | 0.65, 0.77, 0.66 s |
| The same for a million | 7.5, 7.6, 7.4 s | 7.6, 7.4, 7.7 s |

**What remains.** Votes still miss their 0.25 s on that disk, where they take 0.13 s if no battle ends. With free votes in place of the gifts it was 0.68 s, in one run.
A trace of the syncs shows why: even the smallest transaction has a journal of 17 to 29 kB, which takes this disk 0.1 to 0.2 s, and then as much again for its pages.
`tests/bugs/storage/gift-lists-hold-up-votes.py` is expected to fail for that.

**Tried, and not kept:** the members write in turns by their wall clocks, so that a majority's logs are always free.

| The members take turns | A vote's answer at p99, in each run |
|---|---|
| Never | 0.61 s |
| Always | 0.08, 0.11 s |
| Once a smallest write has taken over 0.25 s | 0.27, 0.25, 0.31, 0.25 s, all over the limit |

Turns for all would make each write of a gift list wait up to 2.5 s on any disk. The last row probably fails because all members make their first write together.
It would need another way to learn that the disk is slow, and proof that lists still keep up, since a tally fills while they wait.
