#!/usr/bin/env python3
"""A host sends SRT with a latency of 3 s, and lobbies seat her one after another. What the node plays in a lobby's first 3 s
is her break, so none may have her sooner, whether or not it shares an encoder. CONTROL=1 has one lobby."""
import time
import air
from rig import CONTROL, main, need


def case(fleet):
    (node,) = air.start(fleet)
    key = fleet.token("host", "--room", "room-1", "--host", "ana")
    air.ffmpeg(f"{air.PLAIN} -f mpegts {air.srt(node, key)}&latency=3000000")
    waits = []
    for _ in range(1 if CONTROL else 4):
        began = time.monotonic()
        lobby = air.battle(fleet, start="manual")
        need(lambda: air.feeding(fleet, lobby), "she is on air")
        waits.append(round(time.monotonic() - began, 1))
    return min(waits) >= 3, f"the lobbies had her after {waits} s"


main(case)
