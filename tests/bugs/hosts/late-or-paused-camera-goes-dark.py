#!/usr/bin/env python3
"""On one RTMP connection, a host sends sound alone for 15 s before her camera comes on. Then her screen stands still with
no sound, and at last she ends the stream and publishes another. She must be on air after each. CONTROL=1 just sends."""
import time
import air
import rtmp
from rig import CONTROL, main, wait


def case(fleet):
    (node,) = air.start(fleet)
    tags = rtmp.tags_of(air.PLAIN.replace("-re ", ""), 40)
    battle = air.battle(fleet)
    sender = rtmp.Sender(node, fleet.token("host", "--room", "room-1", "--host", "ana"))

    def on_air():
        return wait(lambda: air.feeding(fleet, battle), 10) and not sender.closed

    if CONTROL:
        sender.play(tags)
        return on_air(), "she sends steadily"
    sender.play([tag for tag in tags if tag[1] < 15000 and (tag[0] == rtmp.SOUND or tag[2][1] == 0)]).join()
    if air.feeding(fleet, battle):
        return False, "her sound alone has taken the seat, which another device may have had"
    sender.play([tag for tag in tags if 15000 <= tag[1] < 18000]).join()
    if not on_air():
        return False, "she is off air once her camera is on"
    time.sleep(7)
    if not on_air():
        return False, "she is off air 7 s into her pause"
    sender.command(0, "deleteStream", 0, None, 1)
    if not wait(lambda: not air.feeding(fleet, battle), 10):
        return False, "she stays on air after her stream's end"
    published = sender.publish()
    sender.play(tags)
    return published and on_air(), f"her second stream is {'taken' if published else 'refused'}"


main(case)
