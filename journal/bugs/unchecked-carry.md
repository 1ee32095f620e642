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
- **Still open,** as a model-made test of this fix found: 0.9.0 ignores a release, a release does not know a place in which the folder has never served, and a block copy under the same machine name passes for the original. So the runbook still has the old fleet file renamed. `folder-is-carried-on.py` is expected to fail. A note that names the one place in which the folder may run should end the second, and is untried.
