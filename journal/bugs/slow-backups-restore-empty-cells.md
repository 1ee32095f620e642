# After backups of over 2 minutes each, a restore started every member empty

**Found by** a model-made test of the operator's tools.

**How it showed.** During each backup that machine's members moved to the one that was backed up before. Both cells were then "not founded".

**Cause.** A clean stop counted like a death.

**Fix.** Members of a machine that has stopped cleanly move after 30 minutes. That is also what it costs a machine that is shut down for good, unless the operator replaces it. A backup that takes longer, or any other move, still needs new backups, as the runbook says.

**Test.** `PlannedMachines.KeepTheirMembersThroughALongBackup`.
