#!/usr/bin/env python3
"""The connection of Ana's encoder breaks, and she goes live on another device. The encoder then dials again by itself, which
looks just like her starting it. The device should keep the seat. CONTROL=1: the encoder does not dial again."""
import subprocess
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet)
    ana.encoder.kill()
    phone = air.phone(fleet, ana.battle, ana.key, stdout=subprocess.PIPE)
    need(phone.stdout.readline, "her later device is on the air")
    if not CONTROL:
        ana.dial()
    stopped = wait(lambda: phone.poll() is not None, 6)
    return not stopped, f"her later device {'is stopped' if stopped else 'keeps the seat'}"


main(case)
