# A tap that waits in TCP is refused too late by its edge (open)

- **Found by** the auditor, in 1 of 12 runs of 100 s (seed 910013), after outages of the edges and the stage that overlapped.
- **Showed:** two clients had to refuse a tap themselves, after 1.9 s, though their edge had been back for over a second.
- **Cause:** the edge dates a tap by its arrival and its stated age, and allows 0.3 s for the way. These taps lay for 0.35 and 0.5 s behind bytes that TCP had yet to resend.
- **Weighed, not built:** dating a stalled run's tap from the end of the edge's own outage, which would also refuse some taps that can be served. Or repeating the tap with its true age once its Receipt comes, which changes the protocol and both clients.
- **Test:** `HardPaths.ATapJustAfterAnOutageIsRefusedByItsEdgeInTime`, which is expected to fail.

## The other two failures of those runs

- **Seed 910014, `hold`:** an edge had been cut off from the fleet for 1 s. Its peers' resends came too late for their sessions, so it was starved for 0.5 s more, and went quiet as it should. Three viewers moved, and one that was traced had its picture 5 ms later. The check excuses only the fault's own time, and is unchanged. [One cause](starved-after-own-outage.md) is fixed.
- **Seed 910021, `bitrate`:** the auditor had read no socket for 0.3 s on a busy machine, but took two of its timer's pulses for proof that it had. It now dates a late read by its last look at the sockets.
