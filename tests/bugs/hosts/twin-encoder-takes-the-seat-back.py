#!/usr/bin/env python3
"""Ana moves to a second encoder with the same token, protocol and IP address. The first dials again at once, and the second
should keep the seat. CONTROL=1: the second sends SRT."""
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet)
    second = ana.dial(by_srt=CONTROL)
    need(lambda: ana.encoder.poll() is not None, "the first is disconnected")
    ana.dial()
    ended = wait(lambda: second.poll() is not None, 5)
    return not ended, f"the later encoder is {'disconnected' if ended else 'still connected'}"


main(case)
