# A cell whose running majority has restarted waits for its dead members

**Partly fixed.** The wait after a crash remains.

- **Found by** model-made tests with restarts in turn and with a zone out, and by the log's random faults.
- **Showed:** with one member of three down, a clean restart of another stopped the cell until the first was back or replaced. And after a power loss while a machine got its seat back, both machines were kept out until one was emptied.
- **Cause:** a restarted member has no vote until a majority of the others, or everybody, has admitted it.

## A clean restart

A note of a clean stop on the member's own disk proves nothing, as a backup has it too. One in a running member's memory does. The stopping process falls silent, and leaves its nonce, its admissions,
its terms and its synced ends with one peer. That peer hands them to one later process, which takes them if it holds those ends. The cell then sees one process that was paused, which the model covers.
With two keepers, or two heirs, a backup from that stop could take the seat a second time.

- **A failed attempt:** falling silent as soon as the logs were handed over stalled the random suites, whose members drain without stopping. It now happens only just before the process ends.
- **Tests:** `CleanRestart.*`, `tests/bugs/storage/restart-beside-a-dead-member.py` and `RandomMachines.SeatsThatAreKeptOverCleanRestartsLoseNothingCommitted`.
- **Cost:** one round trip at a stop. A member that keeps its vote so counts as flapping for a minute.

## Why the wait after a crash cannot be ended safely

Take members A, B and C, with A silent and B restarted. In one history B crashed when C last heard it, and its disk is current. In the other, only its link to C failed then. It committed an entry with A, and has now started from a copy of
its disk at that moment. B and C hold the same bytes in both. The second is within the assumption on disks, so electing would lose an acknowledged vote there. That C has led all along does not help, as A and B can elect without it.

B and C could first commit that A has no seat, after which C would have every entry. But C alone could then admit members, and a cut that moves from A to C would stop a cell that goes on today.

`Roll.ARunningMajorityGoesOnAfterOneOfItHasCrashed` is expected to fail.

The simulator's seed 25004656 meets this wait, at commit feeef38. One stage member of three loses power and restarts, while a second is split from the cell and then paused. The restarted one has no vote, and the cell no leader, until that pause ends 4.8 s later.
The check counts two running members as a majority, so it finds a viewer back to live 358 ms late.

The two waits after clean stops have the same proof. Let B stop cleanly and leave its seat with A, which is now silent. In the other history A handed the seat to B's next process, they committed an entry, and B has since been restored from a backup of that stop.
B and C again hold the same bytes, whether or not C has restarted too. A second keeper would only hand the seat out twice. `DeathMeanwhile.TheCellGoesOnThoughItsKeeperHasDied` is expected to fail.

### A second look at these proofs

A later model-made review checked them by reasoning, and built nothing.

| Wait | Verdict |
|---|---|
| After a crash | The proof holds. Its second history needs only that A and B can commit without C, which is what bearing one fault means |
| After a stop while cut off | It holds. B's next process may have been handed its seat by A, and C cannot know whom B reached |
| After the keeper's death | It holds |
| After all running members stop at once | The proof does not cover it, since the keeper is not the silent member. The next paragraph does |

B and C could each note on its disk that they stopped together and left no seat with A, and go on if the notes match. At most one of the two disks is old, and the current one shows that neither has voted since.
But a replaced machine may return at any time. Let a successor replace B, commit entries with A and C, and fall silent with A. If C is now restored from that stop and the old B returns, their notes match with one old disk, and they would lose those entries.
So that wait stays too. That history has a restored disk and a returning machine at once, so the proof holds only if a replaced machine does not count as an old disk.

## A seat that changes hands

One entry ousted the successor, and the returning machine stayed out until it had saved that the entry was committed. Letting the mere offer forgive it is `OFFER_FORGIVES` in `spec/roll.pml`, which loses entries.
Now a first entry only makes the seat vacant, and keeps nobody out. The second is appended once that is committed, so any log that has it also has all of the successor's time. It ousts the one and forgives the other together.

- **Tests:** `Roll/SeatChangesHands.*`, and `VACANCIES` in the model. That holds with two successors and no restart. With a restart, `HASTY_VACANCY` fails after 20 million states, and the real rule was stopped unfinished after 120 million without a violation.
- **Cost:** one more commit when a replaced machine returns.
