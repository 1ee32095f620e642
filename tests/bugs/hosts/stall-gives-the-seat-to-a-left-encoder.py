#!/usr/bin/env python3
"""Ana turns from an RTMP encoder to an SRT one. The first dials again, and 1.5 s later the second stalls for 3.5 s.
The second must keep the seat. CONTROL=1 has no stall."""
import signal
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet)
    (node,) = ana.nodes
    chosen = ana.dial(by_srt=True)
    need(lambda: ana.encoder.poll() is not None, "the first encoder is disconnected")
    ana.dial()
    need(lambda: "had left" in node.said(), "it has dialled again")
    time.sleep(1.5)
    if not CONTROL:
        chosen.send_signal(signal.SIGSTOP)
        time.sleep(3.5)
        chosen.send_signal(signal.SIGCONT)
    lost = wait(lambda: node.said().count("is disconnected") > 1, 4)
    return not lost, f"the encoder that she chose {'is disconnected' if lost else 'keeps the seat'}"


main(case)
