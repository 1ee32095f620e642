# A restore brought back a removed key

**Found by** a model-made test of the operator's tools.

**How it showed.** The backups' edition won over the present file, and the next command wrote it over the operator's copy.

**Cause.** The file had no age.

**Fix.** [The latest edit wins](../latest-edit-wins.md): a copy names its last edit. A machine starts on the later of disk and file, `duelcast fleet` gives a later copy to the fleet, and `status` exits 1 while the fleet lacks it.

**Test.** `Restores.EveryMachineHasTheLastConfirmedEditAfterAnyHistory`.
