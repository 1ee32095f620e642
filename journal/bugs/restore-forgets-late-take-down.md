# A restored stage forgot a take-down that came after the close

- **Found by** a model-made test of restores.
- **Showed:** after the restore, the battle was in its result phase again.
- **Cause:** a lane kept only how its battle was first closed, and the stage asked it only about battles without a final.
- **Fix:** the stage seals the lanes again at a take-down, until one confirms it. A lane keeps that even once it has dropped the vote IDs. A stage takes down any battle of which a lane reports one, whatever its phase.
- **Tests:** `Restored/LateTakeDown.*` and `tests/bugs/storage/restore-forgets-late-take-down.py`, which failed before.
- **Cost:** one more entry in each lane for such a take-down, and a field of format 10.
- **Out of reach:** a take-down of which only the lost disks knew. That is one whose tally was down from then until the restore, or whose battle the lanes have since forgotten. It is lost like all else that came after the backup.
