#!/usr/bin/env python3
"""Ana has left her encoder running, which dials again when it is disconnected. She goes live on another device, which must keep
the seat. CONTROL=1: the encoder does not dial again."""
# KNOWN BUG: the device that she chose last was stopped
import subprocess
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    nodes = air.start(fleet)
    battle, key = air.battle(fleet), fleet.token("host", "--room", "room-1", "--host", "ana")
    air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(nodes[0], key)}") if CONTROL else air.redialling(nodes, key)
    need(lambda: air.feeding(fleet, battle), "she is on the air")
    phone = subprocess.Popen(
        [fleet.program, "host", battle, "--as", "ana", "--fleet", fleet.file], stderr=subprocess.PIPE, text=True
    )
    if not wait(lambda: phone.poll() is not None, 10):
        return True, "the device that she chose last keeps the seat"
    return (
        False,
        f"the device that she chose last was stopped ({phone.stderr.read().strip()}), and the old encoder is {'on' if air.feeding(fleet, battle) else 'off'} the air",
    )


main(case)
