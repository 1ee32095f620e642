#!/usr/bin/env python3
"""Ana has left her encoder running, and goes live on another device. The encoder dials again, at the same node and in a second
round at another. The device must keep the seat, and the encoder must stay off the air until she starts it anew.
CONTROL=1: the encoder does not dial again."""
import subprocess
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet, ingests=2)
    battle, encoder = ana.battle, ana.encoder
    for node in ana.nodes:
        phone = subprocess.Popen([fleet.program, "host", battle, "--as", "ana", "--fleet", fleet.file])
        need(lambda: encoder.poll() is not None, "the encoder is disconnected")
        if not CONTROL:
            encoder = ana.dial(node)
        if wait(lambda: phone.poll() is not None, 5):
            return False, "the device that she chose last was stopped"
        phone.kill()
        if not wait(lambda: not air.feeding(fleet, battle), 10) or wait(lambda: air.feeding(fleet, battle), 2):
            return False, "the unattended encoder went on air when she stopped"
        encoder.terminate()
        need(lambda: not node.metric("ingest_senders"), "the encoder has left")
        encoder = ana.dial()
        if not wait(lambda: air.feeding(fleet, battle), 10):
            return False, "she started the encoder anew, and is off the air"
    return True, "the device that she chose last has the seat"


main(case)
