#!/usr/bin/env python3
"""Ana sends only sound, with a token for one battle. Her connection should end with that battle, and free her place at the
node. CONTROL=1: she sends a picture too."""
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    battle = air.battle(fleet)
    key = fleet.token("host", "--battle", battle, "--host", "ana")
    encoder = air.ffmpeg(f"{air.PLAIN} {'' if CONTROL else '-vn'} -f flv {air.rtmp(node, key)}")
    need(lambda: node.metric("ingest_senders"), "she is connected")
    fleet.insist("POST", f"battles/{battle}/take-down")
    ended = wait(lambda: encoder.poll() is not None, 4)
    return ended, f"she is {'disconnected' if ended else 'still connected'} after her battle"


main(case)
