# A tap that waits in TCP is refused too late by its edge

- **Found by** the auditor, in 1 of 12 runs of 100 s (seed 910013), after outages of the edges and the stage that overlapped.
- **Showed:** two clients had to refuse a tap themselves, after 1.9 s, though their edge had been back for over a second.
- **Cause:** the edge dates a tap by its arrival and its stated age, and allows 0.3 s for the way. These taps lay for 0.35 and 0.5 s behind bytes that TCP had yet to resend.
- **Weighed, not built:** dating a stalled run's tap from the end of the edge's own outage, which would also refuse some taps that can be served. Or repeating the tap with its true age once its Receipt comes, which changes the protocol and both clients.
- **Fix:** a tap bears its time on the clock of the viewer's reports, which the edge already follows. That dates it whatever held it up: TCP, a proxy, or the edge's own backlog of input. The socket's age had shown the last only if no vote followed the tap.
- **Test:** `HardPaths.ATapJustAfterAnOutageIsRefusedByItsEdgeInTime`.

## Other ways for a tap to go unanswered

A model-made reading of the edge and both clients found three more.

| Way | Fix | Test |
|---|---|---|
| An edge handed a viewer on with its tap open, and the move took longer than the tap had left | It answers first | `Taps.AreAnsweredBeforeTheirViewerIsHandedOn` |
| A viewer whom full edges turned away rested for up to 8 s with its tap unsent, and forgot the refusals that it did get | A tap shortens the rest until one edge has refused it, and that refusal stands | `Taps.OfAViewerWhomEveryEdgeTurnsAwayAreRefusedByOne` |
| An edge allowed only for how late it was when the tap came, and its refusal could wait for one more late timer | It keeps looking, and sends that refusal at once | None of its own |

The simulator played 2,750 taps and 4,000 votes a second of 1,600 viewers on four edges, with segments of 250 ms. The load is that before the votes. These are the breaks of `switch`, in one run each:

| The load of one edge, and of the others | Before | With all but the last half of the third fix | With all |
|---|---|---|---|
| 1.2 and 0.25 | 90 | 0 | 0 |
| The same, with an edge cut off and a mixer killed | 118 | 0 | 0 |
| 0.5 and 0.45, with those faults | 67 | 4 | 4 |
| 0.5 and 0.65 | 205 | 26 | 27 |
| 0.8 and 0.45 | 185 | 79 | 65 |
| 1.6 and 0.25 | 95 | 75 | 66 |

We traced the fifth row. The edge's timers were 0.2 s late, but its unread input grew to 2 s, and it kept its viewers. No rule about refusals can help a tap that is read so late.

## The other two failures of those runs

- **Seed 910014, `hold`:** an edge had been cut off from the fleet for 1 s. Its peers' resends came too late for their sessions, so it was starved for 0.5 s more, and went quiet as it should. Three viewers moved, and one that was traced had its picture 5 ms later. The check excuses only the fault's own time, and is unchanged. [One cause](starved-after-own-outage.md) is fixed.
- **Seed 910021, `bitrate`:** the auditor had read no socket for 0.3 s on a busy machine, but took two of its timer's pulses for proof that it had. It now dates a late read by its last look at the sockets.
