#!/usr/bin/env python3
"""The connection of Ana's encoder breaks, and she goes live on another device. The encoder then dials again by itself, which
looks just like her starting it. The device should keep the seat. CONTROL=1: the encoder does not dial again."""
# KNOWN BUG: her later device is stopped
import subprocess
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    battle, key = air.battle(fleet), fleet.token("host", "--room", "room-1", "--host", "ana")
    to_node = f"{air.PLAIN} -f flv {air.rtmp(node, key)}"
    encoder = air.ffmpeg(to_node)
    need(lambda: air.feeding(fleet, battle), "she is on the air")
    encoder.kill()
    phone = subprocess.Popen(
        [fleet.program, "host", battle, "--token", key, "--fleet", fleet.file], stdout=subprocess.PIPE
    )
    need(phone.stdout.readline, "her later device is on the air")
    if not CONTROL:
        air.ffmpeg(to_node)
    stopped = wait(lambda: phone.poll() is not None, 6)
    return not stopped, f"her later device {'is stopped' if stopped else 'keeps the seat'}"


main(case)
