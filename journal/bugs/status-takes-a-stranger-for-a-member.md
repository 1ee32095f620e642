# `status` took another node's answer for a dead one's

**Found by** a model-made test of the operator's tools.

**How it showed.** Dead members were `ready` once another machine had their address.

**Cause.** Only two of the callers compared the name.

**Fix.** `report_of` does, for all of them.

**Test.** `Reports.OfAnotherNodeOrMachineAreNone`.
