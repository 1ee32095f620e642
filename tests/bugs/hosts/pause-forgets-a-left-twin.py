#!/usr/bin/env python3
"""Ana moves to a second encoder with the same token, protocol and IP address, at another node. The first node pauses for 1.5 s,
and the first encoder dials again after 10 s. The second must keep the seat. CONTROL=1 has no pause."""
import signal
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet, ingests=2)
    here, there = ana.nodes
    second = ana.dial(there)
    need(lambda: ana.encoder.poll() is not None, "the first is disconnected")
    time.sleep(4.5)
    if not CONTROL:
        here.process.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    here.process.send_signal(signal.SIGCONT)
    time.sleep(4)
    ana.dial()
    ended = wait(lambda: second.poll() is not None, 5)
    return not ended, f"the later encoder is {'disconnected' if ended else 'still connected'}"


main(case)
