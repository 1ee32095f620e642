#!/usr/bin/env python3
"""Two hosts send to one ingest node. A segmentation fault in a thread that was started for the second stands in for a crash
in FFmpeg. The first should stay on air. CONTROL=1 has no fault."""
# KNOWN BUG: the other host is disconnected
import os
import signal
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)

    def connect(host):
        before = set(os.listdir(f"/proc/{node.process.pid}/task"))
        encoder = air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, fleet.token('host', '--room', 'r', '--host', host))}")
        need(lambda: f"host {host} has connected" in node.said(), f"{host} is connected")
        return encoder, need(lambda: set(os.listdir(f"/proc/{node.process.pid}/task")) - before, "she has threads")

    (first, _), (_, threads) = connect("ana"), connect("bo")
    if not CONTROL:
        os.kill(max(map(int, threads)), signal.SIGSEGV)
    ended = wait(lambda: first.poll() is not None, 5)
    return not ended, f"the other host is {'disconnected' if ended else 'still connected'}"


main(case)
