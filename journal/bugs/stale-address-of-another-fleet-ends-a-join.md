# One stale address ended a join

**Found by** a model-made check of what the product assumes of other programs.

**How it showed.** 5 of 24 machines with the right secret exited with 2.

**Cause.** The first failed handshake was final.

**Fix.** A machine gives up only when it has tried every address and none has let it in.

**Test.** `ThreeKeepers.ANewMachineTriesEveryAddressBeforeItBlamesItsSecret`.
