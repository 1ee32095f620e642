# A joinable fleet that was planned by addresses never started

**Found by** a model-made test of the operator's tools.

**How it showed.** Each machine took itself for a newcomer, and waited.

**Cause.** It looked for itself only by its exact host name.

**Fix.** A machine without a given name takes the page that has its own address, if that is named by the address or by another form of the host name.

**Test.** `Whereabouts.AMachineKnowsItselfByItsAddressOrAnotherFormOfItsHostName`.
