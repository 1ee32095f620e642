# With 250 ms segments at 30 frames/s, many hosts' video judders (open)

- **Found by** a model-made test of the clients.
- **Shows:** in every 15 frames, one of a host's is dropped and another shown twice.
- **Cause:** segments have 7 and 8 frames in turn by the battle's index, and chunks by the host's own count. When the two are out of step, 8 frames go into 7 and 7 into 8.
- **Test:** `tests/bugs/clients/default-segments-judder.mjs`, expected to fail.
- **Weighed, not run:**
  - Eight frames in every segment. None would be dropped, but every host would have one shown twice, also those who are in step now.
  - A segment that takes its chunk's count. Two hosts can be out of step with each other.
  - Telling each host the parity of the cut that took her chunk. That would cure it, and changes the hosts' protocol and every sender.
