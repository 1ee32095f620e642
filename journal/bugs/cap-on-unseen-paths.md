# The bitrate cap breaks where an edge cannot see the path in time (open)

- **Found by** model-made tests with a model of a path, and with the simulator.
- **Tests,** each expected to fail: `Transit.ASuddenDelayKeepsTheCapOnARoundTripOf600Ms`, `HardPaths.ADelayThatFallsAtOnceKeepsTheBitrateCap` and `HardPaths.AViewerWithoutReportsKeepsTheBitrateCapBehindAProxy`.

**A change of delay.** An edge that keeps up sends some pictures at most a period apart. If the delay falls by d between two of them, they arrive d closer, and no news of that can reach the edge before the second leaves.
With 500 ms segments, two fit the cap only if d is under 0.32 s. A sudden delay on a far path is alike: see [what no sender can do](../bitrate-cap.md#what-no-sender-can-do).

**No reports behind a proxy.** The proxy acknowledges every byte, so a stalled viewer looks like a sound one. A WebSocket ping behind each segment could stand in for a report. That was weighed, and not built:
the protocol demands no pong, a gateway can answer in the viewer's place, and the close and the probe of a path's length already give pongs a meaning.
