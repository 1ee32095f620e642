# `--replace` kept the dead machine's `public_address`

**Found by** a model-made test of the operator's tools.

**How it showed.** Hosts were sent to the dead machine for the call.

**Cause.** The key was newer than the rule for `client_address`.

**Fix.** It is dropped, and the command says so.

**Test.** `FleetCommand.AReplacedMachinesIngestNodeLosesItsPublicAddress`.
