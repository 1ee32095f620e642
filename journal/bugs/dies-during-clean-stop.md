# A cleanly stopped member loses its vote if another dies meanwhile

Open. `tests/bugs/storage/dies-during-clean-stop.py` is expected to fail. Found by a model-made test of restores and restarts, on real processes at 432f87d.

Member 0 gets SIGTERM, member 2 is killed 3 s later, and member 0 starts on its untouched disk. After 30 s the cell still waits for member 2 (2 of 2). Nothing is lost. It holds if the death comes first.

Cause: `Bequests::needed` leaves a bequest only if the others are no majority at the stop. By reading, a death within the election timeout before the stop does the same. No fix has been tried.
