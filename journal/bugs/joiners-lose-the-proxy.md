# After one machine with a public name, later ones lost the proxy

**Found by** a model-made test of the operator's tools.

**How it showed.** Clients were sent to private addresses for good.

**Cause.** The proxy was guessed from eight edges, and one that differed ended the guess.

**Fix.** The file keeps each region's proxy. The guess for older files leaves out machines with a public name. See [what a machine asks for](../what-machines-ask-for.md).

**Test.** `Options.AfterAnyHistoryAMachineHasThePageThatItWouldGetByJoiningAfresh`.
