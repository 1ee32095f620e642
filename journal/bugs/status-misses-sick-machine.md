# `status` exited 0 for a sick machine, and a planned drain fired an alert

**Found by** a model-made review.

**How it showed.** With 5% of packets lost, or behind NAT, every node was ready. A drained edge had `duelcast_ready` 0.

**Cause.** Nothing measured the links' loss, and `unreachable` was only printed.

**Fix.** A node is faulty while its links resend 2% of their packets in two periods of 5 s. `status` fails if a link between needed nodes is broken in two looks, 2 s apart. `duelcast_ready` is 1 for a draining node that is in no cell. A lossy machine keeps its work until it is drained.

**Test.** `tests/bugs/operator/status-misses-sick-machine.py`. It cuts a link, and does not set up NAT.

**Cost.** One system call for each link every 5 s.
