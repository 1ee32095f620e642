"""Plays the scenario that lies beside a case, under the same name."""
import sys
from pathlib import Path

import rig


def play(scale, judge):
    """`judge(report)` gives whether the promise held, and what it saw."""
    scenario = Path(sys.argv[0]).with_suffix(".toml").read_text()
    rig.play(lambda folder: judge(rig.report_of(folder, scenario, "--scale", str(scale))))


def hit_taps_are_shown(report):
    wait = report["fault_hit_tap_to_display_p99_s"]
    if wait is None:
        return False, "over 1% of the taps that the fault hit were never shown"
    return True, f"99% of the taps that the fault hit were shown within {wait} s"
