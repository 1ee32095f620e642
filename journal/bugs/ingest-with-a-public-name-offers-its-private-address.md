# An ingest machine with a public host name offered its private address

**Found by** a model-made check of what the product assumes of other programs.

**How it showed.** No outside host reached the call or WHIP.

**Cause.** Candidates must be addresses, and a name was passed over without a word.

**Fix.** The machine looks the name up as it starts. If that fails, a new machine for ingest alone exits with 2. Any other keeps its last address, logs an error and looks again.

**Test.** `Options.AfterAnyHistoryAMachineHasThePageThatItWouldGetByJoiningAfresh`.
