#!/usr/bin/env python3
"""Ana turns from one encoder to another with the same token, protocol and IP address. The first dials the other node 5 s later,
by itself, and yields. She then stops it and starts it again, so it should take over. CONTROL=1: it dials the same node."""
# KNOWN BUG: stays off the air
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet, ingests=2)
    time.sleep(2)
    twin = ana.dial(ana.nodes[1])
    node = ana.nodes[0 if CONTROL else 1]
    need(lambda: ana.encoder.poll() is not None, "the first encoder is disconnected")
    time.sleep(5)
    redial = ana.dial(node)
    time.sleep(8)
    redial.terminate()
    time.sleep(1)
    ana.dial(node)
    took_over = wait(lambda: twin.poll() is not None, 8)
    return took_over, f"the encoder that she started again {'is on' if took_over else 'stays off the'} air"


main(case)
