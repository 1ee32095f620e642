# `--replace` kept the dead machine's public address

**Found by** a model-made test of the operator's tools.

**How it showed.** Clients were sent first to `m3.live.example` for good.

**Cause.** Only a default `url` was renewed, and never `client_address`.

**Fix.** A `url` whose host is the old machine's name or address follows it, and a specific `client_address` is dropped. The command prints the `url` of each such edge, since it cannot change DNS or a proxy.

**Test.** `FleetCommand.AReplacedMachinesEdgeLosesItsOldAddresses`.

**Cost.** None.
