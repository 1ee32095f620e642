#!/usr/bin/env python3
"""A host's token expires while she is on air by RTMP. She must finish that battle, get into no later one, and then be told why.
CONTROL=1: her token lasts, and she gets into the later battle."""
import subprocess
import time
import air
from rig import CONTROL, main, need, wait

SECONDS = 10


def case(fleet):
    (node,) = air.start(fleet)
    first = air.battle(fleet)
    key = fleet.token("host", "--room", "room-1", "--host", "ana", "--seconds", 600 if CONTROL else SECONDS)
    expiry = time.monotonic() + SECONDS
    encoder = air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, key)}", stderr=subprocess.PIPE, text=True)
    need(lambda: air.feeding(fleet, first), "she is on air")
    time.sleep(max(0, expiry - time.monotonic()))
    later = air.battle(fleet)
    if wait(lambda: air.feeding(fleet, later), 4) or CONTROL:
        return CONTROL and air.feeding(fleet, later), "she is on air in a later battle"
    if not air.feeding(fleet, first):
        return False, "she fell off the air in mid-battle"
    fleet.insist("POST", f"battles/{first}/take-down")
    told = wait(lambda: encoder.poll() is not None, 10) and "the token has expired" in encoder.stderr.read()
    return told, f"after her battle she is {'' if told else 'not '}disconnected with the cause"


main(case)
