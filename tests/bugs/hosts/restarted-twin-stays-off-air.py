#!/usr/bin/env python3
"""Ana starts a second encoder with the same token and protocol, and picks it. The first dials the other node, and must stay off
the air. She then stops it, starts it again and picks it, so it must take over. CONTROL=1: it dials the same node."""
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet, ingests=2)
    twin = ana.dial(ana.nodes[1])
    air.pick(fleet, ana.battle, ana.key, "spare")
    node = ana.nodes[0 if CONTROL else 1]
    need(lambda: ana.encoder.poll() is not None, "the first encoder is disconnected")
    redial = ana.dial(node)
    if wait(lambda: twin.poll() is not None, 5):
        return False, "the encoder that she picked is disconnected"
    redial.terminate()
    need(lambda: len(air.devices(fleet, ana.battle, ana.key)[0]) == 1, "the first encoder has left")
    ana.dial(node)
    air.pick(fleet, ana.battle, ana.key)
    took_over = wait(lambda: twin.poll() is not None, 8)
    time.sleep(2.5)
    is_on = took_over and air.feeding(fleet, ana.battle)
    return is_on, f"the encoder that she started again {'is on' if is_on else 'stays off the'} air"


main(case)
