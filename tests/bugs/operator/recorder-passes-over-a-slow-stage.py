#!/usr/bin/env python3
"""A recorder is paused while its battle ends, and the next one runs for some seconds and ends too, on a stage whose clock is behind. Its
pictures can still be had, so they should be recorded. CONTROL=1: that clock is right."""
# KNOWN BUG: was already over, and was left out
import signal, time
from recording import record_on_two_stages
from rig import CONTROL, main, need


def case(fleet):
    recorder, first, second = record_on_two_stages(fleet, 0 if CONTROL else -60)
    recorder.send_signal(signal.SIGSTOP)
    fleet.insist("POST", f"battles/{first}/end", {"next": second})
    time.sleep(4)
    fleet.final(second)
    need(lambda: fleet.insist("GET", f"battles/{second}")["phase"] == "ended", "the second battle has ended")
    recorder.send_signal(signal.SIGCONT)
    said = recorder.stdout.read()
    return f"Recording {second}" in said, f"it says {said.splitlines()}"


main(case)
