# A log was handed to a hung disk 25 times a minute

- **Found by** a model-made test of storage.
- **Showed:** with its preferred leader's disk frozen, a shard had no leader for 11 s of each minute, and `status` exited 0. A leader whose disk hung kept its logs.
- **Cause:** a disk counted as working until 256 MiB waited for it, and a failed handover had no consequence.
- **Fix:** a batch has an age, counted in ticks so that a paused process does not blame its disk. At 2 s the member would rather not lead, and is not ready.
  That lasts until a batch is quick again, and an idle member writes empty ones to find out. A member that twice fails to take over says so, and counts as flapping. That covers syncs of 0.5 to 2 s.
- **A failed attempt:** with one threshold, three disks that slowed to 2.5 s together moved the log once, to a member that was a moment from being slow itself. An election on such disks may never end. So a successor needs syncs under half the limit.
- **Tests:** `SlowDisk.*`. Without the fix, two of them count 25 handovers a minute and one counts none where one is due.
- **Cost:** one flag in each pulse. A member whose syncs take 1 to 2 s is handed no log, so a leader that stops beside only such members costs an election.
