#!/usr/bin/env python3
"""A host's token expires while she is connected by RTMP. It should open no battle that is created after that.
CONTROL=1 lets it expire before she dials."""
# KNOWN BUG: is on air in a later battle
import time
import air
from rig import CONTROL, main, wait


def case(fleet):
    (node,) = air.start(fleet)
    key = fleet.token("host", "--room", "room-1", "--host", "ana", "--seconds", 4)
    time.sleep(5 if CONTROL else 0)
    air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, key)}")
    time.sleep(5)
    battle = air.battle(fleet)
    fed = wait(lambda: air.feeding(fleet, battle), 5)
    return not fed, f"with an expired token she is {'on' if fed else 'off'} air in a later battle"


main(case)
