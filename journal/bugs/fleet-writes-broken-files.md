# `duelcast fleet` wrote files that could not work

**Found by** model-made tests of the operator's tools and of cases that other projects have met, and a model-made review.

**How it showed.** It exited 0 for a machine's own name that resolved to 127.0.1.1, mixed address families, an empty or doubled name, `0.0.0.0`, a proxy with a password, and a load of 35,000 cores on 960. A comment in `--machines-file` passed for machines.

**Cause.** It never checked what it wrote.

**Fix.** It reads a trial file back first, prefers an address of the fleet's kind, and refuses the rest. Only new mixtures are refused, and only when writing, so earlier files load. Cores are checked only if every machine's are given. The planner still takes no heed of TLS handshakes after an edge's death.

**Test.** `FleetCommand.WhatWouldGiveABrokenFleetLeavesTheFileAlone` and `FleetCommand.AListOfMachinesMayHaveComments`.

**Cost.** `@CORES` given as ratios can now be refused.
