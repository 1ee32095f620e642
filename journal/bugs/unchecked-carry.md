# A missed step of `--carry-folders --unchecked` lost data, or gave a second result

- **Found by** a model-made test of the operator's tools.
- **Showed:** an old machine that booted with its old file and folder posted a second result. If the folders did not arrive, the cell went on with what a minority had.
- **Cause:** every guard was a note that the command had running members write. Without the note, nothing was guarded.
- **Fix:** the absence of a note is now the safe state. Each log already knows on which machines it has admitted its members, so a member sees by itself that most have moved. It then refuses a folder from another machine that was not released, and wins no election in which most members are empty. `--unchecked` still tells those that answer, and `inspect --release` does the same for a stopped one. A folder notes its inode and machine, so a machine whose address changes needs no release.
- **Rejected:** a mark of the move in the fleet file, which 0.9.0 would refuse and an edit by hand would lack.
- **Tried and undone:** taking every folder without that note for a copy. The folders of earlier releases then no longer opened under new addresses.
- **Tests,** in `tests/bugs/operator`: `unchecked-carry-is-not-renamed.py`, `dead-machines-folder-is-carried.py` and `untold-member-awaits-the-folders.py`, which all failed before, and `address-changes-in-place.py`.
- **Cost:** one more step to restore most of a cell on other machines, or to rename them. Giving up the folders takes a file `others-are-lost`.
- **Out of reach:** a copy that the operator releases while its original can run, and old machines that are emptied and started on the old file beside a member that nobody told. None of those nodes holds anything that it would not hold without the move.

## What a model-made test of the fix found

An old machine whose fleet file was not renamed still gave a second result in these ways. Each test is in `tests/bugs/operator`.

| Way | Fix | Test |
|---|---|---|
| 0.9.0 ignores a release | A released folder has a file that 0.9.0 takes for a snapshot of a later version. Raising a real file's version would have finalized the upgrade | The real 0.9.0 was run by hand, and refused. The file and its test went with 0.11.0, which runs beside no 0.9.0 |
| A release did not know a place in which the folder had never served | The note names the one place in which it may run, so `--release` takes `--to` | `folder-is-carried-on.py` |
| A block copy under the same name, or a copy of 0.9.0's folder, cannot tell that it is one | The command marks each carried member in the fleet file, and such a member needs a release. The mark is a comment, which 0.9.0 accepts. It has a hash of the place, so that a later change of address voids it | `block-copy-is-not-released.py` and `earlier-copy-is-not-released.py` |

**Cost:** after `--carry-folders`, 0.9.0's folders need a release too, and a released folder needs 0.10.0 until it has served.

## The proof

One way stays open: nobody releases the folder or renames the old file, and the new machine does not see the mark, as it runs 0.9.0 or the comment was dropped.
The old machine then has the same file and folder as without a move, so it must run. The new one has the same as a machine whose address has changed, which must run too.
Only a key that 0.9.0 refuses would stop the new one, and with it every other machine that has yet to be upgraded.

## The mark becomes a key

After `finalize` no machine can run the earlier release, so the proof ends there. Version 2 of the fleet file has the keys `carry` and `retiring`, and they count in the digest that `status` compares.

| When a file gets version 2 | |
|---|---|
| At any edit | Rejected: 0.10.0 refuses it, so no machine could go back |
| At an edit, if the nodes say that they are finalized | Rejected: the dangerous carry is the one of a fleet that does not answer |
| Never, with the marks hidden among the names in `[removed]`, which 0.10.0 accepts | Rejected: an operator could not read the file, and joining machines would build on a trick |
| When it is planned, or given to `finalize` | Chosen. If the file has no marks, only that digit changes, so the operator's comments stay |

`unreleased-copy-misses-the-comment.py` was a known bug, and now holds. The proof stands for a file that still has version 1.

Since 0.12.0 no edit writes version 1, as no release that can run beside it needs that. So every carry is marked by the key, and the last way is closed. `FleetFileTest.TheMarksOfVersion1BecomeKeysThatNeedNoComments` shows it.
