# `--drain` took both the machine and the node of that name

**Found by** a model-made test of the operator's tools.

**How it showed.** With machines called `edge1` and `edge2`, one command drained every edge, and `status` exited 0.

**Cause.** A name matched either kind.

**Fix.** The planner gives no node a machine's name. A name that still has two meanings is refused, and `node:`, `machine:` or `cell:` settles it. `fleet` warns and `status` fails when a whole role drains.

**Test.** `FleetCommand.ANameWithTwoMeaningsIsAvoidedOrRefused` and `tests/bugs/operator/status-misses-sick-machine.py`.

**Cost.** None.
