#!/usr/bin/env python3
"""Ana turns from her encoder to another device. The encoder dials the other node 4 s later, by itself, and yields. She then stops
it and starts it again, so it must take over. CONTROL=1: it dials the same node."""
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet, ingests=2)
    node = ana.nodes[0 if CONTROL else 1]
    phone = air.phone(fleet, ana.battle, ana.key)
    need(lambda: ana.encoder.poll() is not None, "the encoder is disconnected")
    time.sleep(4)
    redial = ana.dial(node)
    need(lambda: "had left" in node.said(), "the encoder has dialled again")
    time.sleep(5)
    redial.terminate()
    need(lambda: not node.metric("ingest_senders"), "the encoder has left")
    ana.dial(node)
    took_over = wait(lambda: phone.poll() is not None, 10)
    return took_over, f"the encoder that she started again {'is on' if took_over else 'stays off the'} air"


main(case)
