# `--replace` took a successor that no cell could tell from the old machine

- **Found by** a model-made reading of the fleet tools, and then shown with the command.
- **Showed:** `--replace m3 m3` at the same address exited 0, and changed nothing.
- **Cause:** cells keep a replaced machine out by its name and address. With both the same, the old machine would come back as a member with an old disk, and the check against moving most of a cell counted no move.
- **Fix:** it is refused if the machine has a member. Another name at the same address will do, and so will the same name at another.
- **Test:** `FleetCommand.ASuccessorNeedsAnotherNameOrAddress`.
- **Cost:** such a script needs a new name.
