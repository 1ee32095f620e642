# A fleet that was made joinable again went back to its old edition

**Found by** a model-made test of the operator's tools.

**How it showed.** Every edit of the plain time was undone, among them a key's removal and a new cell.

**Cause.** A machine took any edition on its disk over the given file, which had no age.

**Fix.** [The latest edit wins](../latest-edit-wins.md): `--joinable` dates the file. A plain run also deletes the machine's edition, for a `[join]` that is added by hand.

**Test.** `Restores.EveryMachineHasTheLastConfirmedEditAfterAnyHistory`.
