#!/usr/bin/env python3
"""A mixer has decoded a host's chunk. A segmentation fault in each process that can have done so stands in for a crash in FFmpeg.
The node, which has the fleet's secrets, must not be among them, and must decode again. CONTROL=1 has no fault."""
import os
import signal
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    (mixer,) = (each for each in fleet.nodes.values() if each.role == "mixer")
    air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, fleet.token('host', '--room', 'room-1', '--host', 'ana'))}")

    def has_still(battle):
        return lambda: fleet.send("HEAD", f"battles/{battle}/hosts/ana/still.jpg")[0] == 200

    need(has_still(air.battle(fleet)), "a still is made")
    for process in [] if CONTROL else list(air.sandboxed_below(mixer.process.pid)) or [mixer.process.pid]:
        os.kill(process, signal.SIGSEGV)
    decodes = wait(has_still(air.battle(fleet)), 10)
    if mixer.process.poll() is not None:
        return False, "the mixer has ended"
    if not CONTROL and not wait(lambda: "a decoder has crashed" in mixer.said(), 5):
        return False, "the mixer does not decode in its sandbox"
    return decodes, f"the mixer {'goes on' if decodes else 'decodes no more'}"


main(case)
