# A machine with too old a release ran on after `finalize`

**Found by** a model-made test of the operator's tools.

**How it showed.** It answered 200 though none of its nodes could link.

**Cause.** Only a machine without an edition heeded that refusal.

**Fix.** Any machine exits once a call shows a format above its own. 0.11.0 itself still runs on.

**Test.** `MachinesCalls.NeedTheSecretAndAReleaseThatCanRunInTheFleet`.
