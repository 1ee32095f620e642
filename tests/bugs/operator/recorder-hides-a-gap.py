#!/usr/bin/env python3
"""A recording follows a battle to one on a stage whose clock is behind, and the edge hangs meanwhile. The recording must have
the second one's start, or name what it has left out. CONTROL=1: that clock is right."""
import re, signal, time
from recording import record_on_two_stages
from rig import CONTROL, main


def case(fleet):
    recorder, first, second = record_on_two_stages(fleet, 0 if CONTROL else -60)
    fleet.insist("POST", f"battles/{first}/end", {"next": second})
    fleet.edges[0].process.send_signal(signal.SIGSTOP)
    time.sleep(9)
    fleet.edges[0].process.send_signal(signal.SIGCONT)
    said = recorder.stdout.readline()
    time.sleep(1)
    fleet.final(second)
    said += recorder.stdout.read()
    return "left out" in said or float(re.search(r"Wrote (\S+) s", said)[1]) > 11, f"it says {said.splitlines()}"


main(case)
