#!/usr/bin/env python3
"""Ana moves to a second encoder at another node. It hangs, and she goes back to the first. That should get on air.
It is a race, which shows in about half of the runs. CONTROL=1: the second is killed."""
# KNOWN BUG: off the air
import signal
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet, ingests=2)
    second = ana.dial(ana.nodes[1])
    need(lambda: ana.encoder.poll() is not None, "the first is disconnected")
    time.sleep(1)
    second.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    ana.dial()
    back = wait(lambda: ana.nodes[0].metric("ingest_senders_on_air"), 7)
    return back, f"the first encoder is {'on' if back else 'off the'} air"


main(case)
