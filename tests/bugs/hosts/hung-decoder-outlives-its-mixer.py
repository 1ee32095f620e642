#!/usr/bin/env python3
"""A stop of a mixer's decoders stands in for a hang. The mixer is then killed, and they must end with it. CONTROL=1: no hang."""
import os
import signal
from pathlib import Path
import air
from rig import CONTROL, main, need, wait


def runs(process):
    try:
        return "State:\tZ" not in Path(f"/proc/{process}/status").read_text()
    except OSError:
        return False


def case(fleet):
    air.start(fleet, ingests=0)
    (mixer,) = (each for each in fleet.nodes.values() if each.role == "mixer")
    need(lambda: list(air.sandboxed_below(mixer.process.pid)), "the mixer has a decoder")
    decoders = list(air.sandboxed_below(mixer.process.pid))
    for decoder in [] if CONTROL else decoders:
        os.kill(decoder, signal.SIGSTOP)
    mixer.stop(signal.SIGKILL)
    wait(lambda: not any(map(runs, decoders)), 5)
    left = sum(map(runs, decoders))
    return left == 0, f"{left} of {len(decoders)} decoders outlived their mixer"


main(case)
