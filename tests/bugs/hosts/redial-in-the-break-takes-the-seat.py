#!/usr/bin/env python3
"""Ana turns from her encoder to another device. The battle ends, the encoder dials again by itself, and then the next battle is
created. Her device must go on there, and the encoder must stay off the air. CONTROL=1: the encoder does not dial again."""
import subprocess
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    key, second = fleet.token("host", "--room", "room-1", "--host", "ana"), fleet.insist("POST", "battle-ids")["id"]
    first, to_node = air.battle(fleet, next=second, result_s=1), f"{air.PLAIN} -f flv {air.rtmp(node, key)}"
    encoder = air.ffmpeg(to_node)
    need(lambda: air.feeding(fleet, first), "she is on the air")
    phone = subprocess.Popen([fleet.program, "host", first, "--token", key, "--fleet", fleet.file])
    need(lambda: encoder.poll() is not None, "the encoder is disconnected")
    fleet.insist("POST", f"battles/{first}/end")
    need(lambda: fleet.insist("GET", f"battles/{first}")["phase"] == "ended", "the first battle has ended")
    if not CONTROL:
        air.ffmpeg(to_node)
    time.sleep(2)
    fleet.insist("PUT", f"battles/{second}", {"hosts": air.HOSTS, "media": {"codec": "h264"}})
    if wait(lambda: phone.poll() is not None, 5):
        return False, "the device that she chose last was stopped"
    if f"on air in {second}" in node.said():
        return False, "the unattended encoder went on air"
    return air.feeding(fleet, second), "the next battle should have her device"


main(case)
