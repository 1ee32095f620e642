# A machine with a full disk honoured a removed key, and did not restart

**Found by** a model-made test of the operator's tools.

**How it showed.** Its edge answered the removed key 200 and the present one 401. After a restart it ran no node. With a hanging disk its port fell silent.

**Cause.** Nodes learnt an edition only through the data disk, which the courier's own thread wrote.

**Fix.** Writes run on another thread, with a limit of 2 s. If one fails, a file in `/dev/shm` stands in until the disk works again.

**Test.** `operator/joinable-machines-restart.py`. `FailingDisks.*`.
