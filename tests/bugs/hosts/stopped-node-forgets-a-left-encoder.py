#!/usr/bin/env python3
"""Ana turns from her encoder to another device, and the encoder's node is then stopped. The encoder dials the other node after
5 s, by itself. The device should keep the seat. CONTROL=1: the first node runs on."""
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet, ingests=2)
    phone = air.phone(fleet, ana.battle, ana.key)
    need(lambda: ana.encoder.poll() is not None, "the encoder is disconnected")
    if not CONTROL:
        ana.nodes[0].stop()
    time.sleep(5)
    ana.dial(ana.nodes[1])
    stopped = wait(lambda: phone.poll() is not None, 6)
    return not stopped, f"her later device {'is stopped' if stopped else 'keeps the seat'}"


main(case)
