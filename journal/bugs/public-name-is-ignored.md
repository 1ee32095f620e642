# A known machine's new options were ignored

**Found by** a model-made test of the operator's tools.

**How it showed.** Clients were sent to its old public name. A changed zone, size or role was ignored too.

**Cause.** A wish counted as met by its address and state alone.

**Fix.** The page keeps [what a machine asks for](../what-machines-ask-for.md), and a grant changes what follows from the difference.

**Test.** `Options.AfterAnyHistoryAMachineHasThePageThatItWouldGetByJoiningAfresh`. `PlannedMachines.GetTheirPublicNameAndKeepAnEditUntilThatChanges`.
