#!/usr/bin/env python3
"""Ana tries an RTMP encoder, then an SRT one, and then a third device. Each encoder dials again. Both must stay connected, since
a further dial could take the seat, and stay off the air when she stops. CONTROL=1: the SRT one does not dial again."""
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet)
    second = ana.dial(by_srt=True)
    need(lambda: ana.encoder.poll() is not None, "the first encoder is disconnected")
    redials = [ana.dial()]
    need(lambda: "had left" in ana.nodes[0].said(), "it has dialled again")
    wait(lambda: redials[0].poll() is not None, 5)
    phone = air.phone(fleet, ana.battle, ana.key)
    need(lambda: second.poll() is not None, "the second encoder is disconnected")
    if not CONTROL:
        redials.append(ana.dial(by_srt=True))
    if wait(lambda: any(each.poll() is not None for each in redials), 9):
        return False, "an encoder that had yielded is disconnected"
    phone.kill()
    aired = wait(lambda: ana.nodes[0].metric("ingest_senders_on_air"), 6)
    return not aired, f"{'an' if aired else 'no'} unattended encoder went on air when she stopped"


main(case)
