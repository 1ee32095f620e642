#!/usr/bin/env python3
"""Two hosts send to one ingest node. A segmentation fault in the newest thread that was started for the second, in the node or
in a child of it, stands in for a crash in FFmpeg. The first must stay on air, and the second must get back by dialling again.
CONTROL=1 has no fault."""
import os
import signal
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    battle = air.battle(fleet)

    def connect(host):
        before, key = air.threads(node), fleet.token("host", "--room", host["room"], "--host", host["id"])
        encoder = air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, key)}")
        need(lambda: air.feeding(fleet, battle, host["id"]), f"{host['id']} is on air")
        return encoder, air.threads(node) - before

    (first, _), (second, hers) = map(connect, air.HOSTS)
    if not CONTROL:
        os.kill(max(hers), signal.SIGSEGV)
    if wait(lambda: first.poll() is not None or not air.feeding(fleet, battle), 5):
        return False, "the other host is off the air"
    if not CONTROL:
        need(lambda: second.poll() is not None and not air.feeding(fleet, battle, "bo"), "bo is disconnected")
        connect(air.HOSTS[1])
    return True, "the other host stays on air"


main(case)
