# Old cuts, and how old they are

## The problem

A viewer who returns after a minute needs a bridge for every index that it missed, and the stage kept only 15 s of cuts. An edge must also know a
cut's age to choose between picture and bridge. A cut's wall time cannot tell it, since clocks step and differ.

## Keeping two minutes of cuts

| Option | Outcome |
|---|---|
| A longer window | Not built. A snapshot on disk leaves out the window, and is saved only when that has passed. The log would hold eight times as many chunks |
| Keep the cuts in the battle's state, without chunks | Not built. A kept cut takes about 200 bytes in memory, and an ended battle would reach the result store two minutes late |
| A reel of encoded cuts beside the state, on every member | Chosen, in `src/stage/state/reel.h`. It outlives the battle's state, and is a piece of its own in the snapshot, so older snapshots open as they are |

By its encoding, a cut takes 28 to 50 bytes. That makes at most 13 kB for a battle of 500 ms segments, or 0.3 to 0.5 GB for each copy of 40,000 battles.
The window of one top-rung feed alone takes 4.7 MB. In the simulator, the snapshot of one battle of two hosts had 4,330 bytes after 90 s.

## A cut's age

The time at which a member applies a cut is no use. A member that catches up, or wakes from a freeze, applies old cuts now. So each log entry carries the age of its
proposal from member to member, and the stage passes it on to mixers. An entry that was read from a disk, and a cut that came in a snapshot, count as old.

That was at first wrong in the other direction. After a power loss of under a second, random seeds saw bridges for cuts that were only 760 to 980 ms old. A member now
holds its cuts back until those of unknown age are old enough for a bridge. The wall clock only shortens that wait, which is never much over a second.

## Clocks that do not keep time

A message's wait was measured against the quickest of its session, with an allowance of 1 in 1,000 for drift. chrony slews at 1 in 12, so after a correction of 2 s every
cut looked 2 s old, for as long as the allowance took to catch up. A VM that was paused for 1.2 to 1.4 s did the same: its sessions survive, and its monotonic clock misses the pause.

| Option | Outcome |
|---|---|
| A larger allowance, or the quickest of the last few seconds | Not built. From one direction, a lasting delay looks just like a change of clock, so a picture that really is old would pass |
| Ask a peer whose messages seem late for its clock | Chosen. An answer is never made before its question, so it only removes waits that did not happen. It replaced the allowance |
| That alone | The first message after a pause is placed before the answer comes. With the stage leader paused for 1.4 s, all 12 simulated runs bridged a young cut |
| Hold such messages until the answer | Not built. It would delay the log's messages just when a link is slow |
| Each stamp also says how far the sender's wall clock is from its monotonic one | Chosen. A jump in that explains the first message, and none of the 12 runs failed. If the wall clock misses the pause too, one message is misplaced |
| Right ages, on a slewed clock | Not enough. The slewed node also cut or paced 8% off, so viewers still got a few bridges, and a close could come 2 s early |
| `CLOCK_MONOTONIC_RAW` | Chosen. No daemon slews it, and it costs the same 24 ns to read. It keeps the crystal's own error, which at 100 ppm is 30 ms in a battle of 5 minutes |

The paused node has the opposite fault: it takes its own old cuts for young. Random seeds showed a picture 4.1 s after its cut, from a stage member that had just woken. Only its
wall clock knows of the pause, and that also steps. So a jump counts once a session ends too, and the node then moves its clock on by as much, up to 3 s, as if it had been frozen.
With that sign alone, the messages that had queued during a pause of 1.6 s were placed first and then aged twice, in 12 of 12 runs. A peer's clock that leaps ahead is now a sign too.
A pause still goes unseen if the whole fleet is on that one VM: no node can tell that from a step.

## A pause that stops the wall clock too

That was taken for an exception, and is the rule. In QEMU 7.2 both clocks stand still, and chrony only slews afterwards. After each of five pauses of 4 s, a viewer who resumed got pictures 4.0 to 4.6 s after their cuts.

| Option | Outcome |
|---|---|
| Distrust stored pictures whenever a session breaks | Not built. Every failover would mix them again |
| Date stored pictures anew by the next head, since cuts are a period apart | Built. It needs no clock, and also covers a paused relay or mixer. By itself it left 4 stale pictures in QEMU, as the viewer's Join came before the head |
| A viewer who has had nothing for over 1.5 s and a period gets a stored picture only after a new head | Built. With both, none of 162 pictures was stale |

A viewer whose socket has outlasted the pause can still get the picture that was due, if the edge's timer fires before its input. The edge has then seen nothing that differs from a run without the pause.
