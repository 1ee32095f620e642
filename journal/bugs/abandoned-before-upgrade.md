# One member's restore loses gifts, if the cell went back before its upgrade

Open, with no test yet. Found by a model-made test of restores and restarts, on real processes at 432f87d.

A whole cell is restored under an earlier release and upgraded. Then one member is restored from the abandoned time. A tally member turns ready, and once it leads, a battle with 10 acknowledged gifts ends `lost` (3 of 3). A stage member dies with SIGSEGV in `Applier::forget` at each start. It holds if the cell's restore was made under this release.

Cause, by reading: earlier releases counted terms up by one, so both histories use the same term and index for different entries. `receive(Append)` finds a match, and the present tail is applied to the abandoned prefix. Both stores are of era 0 too.

An untried way out: a folder with no entry of a clock term cannot prove its prefix to a leader that has committed one. Treat it as astray, and copy its store anew.

An untested lead nearby: `Rewind::look` proposes `BeginEra` and `SkipResults` separately, so sequences might be reused if only the first commits.
