#!/usr/bin/env python3
"""Ana has left her encoder running, and goes live on another device. The encoder dials again, at the same node and in a second
round at another. The device must keep the seat, and the encoder must stay off the air until she picks it.
CONTROL=1: the encoder dials again only once that device has stopped."""
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet, ingests=2)
    battle, encoder = ana.battle, ana.encoder
    for node in ana.nodes:
        phone = air.phone(fleet, battle, ana.key)
        need(lambda: encoder.poll() is not None, "the encoder is disconnected")
        if not CONTROL:
            encoder = ana.dial(node)
        if wait(lambda: phone.poll() is not None, 5):
            return False, "the device that she chose last was stopped"
        phone.kill()
        if CONTROL:
            encoder = ana.dial(node)
        if not wait(lambda: not air.feeding(fleet, battle), 10) or wait(lambda: air.feeding(fleet, battle), 2):
            return False, "the unattended encoder went on air when she stopped"
        air.pick(fleet, battle, ana.key)
        if not wait(lambda: air.feeding(fleet, battle), 10) or encoder.poll() is not None:
            return False, "she has picked the encoder, and is off the air"
    return True, "the device that she chose last has the seat"


main(case)
