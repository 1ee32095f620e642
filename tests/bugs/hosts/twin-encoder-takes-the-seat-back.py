#!/usr/bin/env python3
"""Ana moves to a second encoder with the same token, protocol and IP address. The first dials again at once, and the second
should keep the seat. CONTROL=1: the second sends SRT."""
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    battle, key = air.battle(fleet), fleet.token("host", "--room", "room-1", "--host", "ana")
    by_rtmp = f"{air.PLAIN} -f flv {air.rtmp(node, key)}"
    first = air.ffmpeg(by_rtmp)
    need(lambda: air.feeding(fleet, battle), "she is on the air")
    second = air.ffmpeg(f"{air.PLAIN} -f mpegts {air.srt(node, key)}" if CONTROL else by_rtmp)
    need(lambda: first.poll() is not None, "the first is disconnected")
    air.ffmpeg(by_rtmp)
    ended = wait(lambda: second.poll() is not None, 5)
    return not ended, f"the later encoder is {'disconnected' if ended else 'still connected'}"


main(case)
