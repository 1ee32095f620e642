#!/usr/bin/env python3
"""A mixer has decoded a host's chunk. A segmentation fault in its newest thread, or in a child of it, stands in for a crash in
FFmpeg. The node, which has the fleet's secrets, should not be the process that gets it. CONTROL=1 has no fault."""
# KNOWN BUG: the mixer has ended
import os
import signal
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    (mixer,) = (each for each in fleet.nodes.values() if each.role == "mixer")
    battle = air.battle(fleet)
    air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, fleet.token('host', '--room', 'room-1', '--host', 'ana'))}")
    need(lambda: fleet.send("HEAD", f"battles/{battle}/hosts/ana/still.jpg")[0] == 200, "a still is made")
    if not CONTROL:
        os.kill(max(air.threads(mixer)), signal.SIGSEGV)
    ended = wait(lambda: mixer.process.poll() is not None, 5)
    return not ended, f"the mixer {'has ended' if ended else 'goes on'}"


main(case)
