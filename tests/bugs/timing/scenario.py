"""Plays the scenario that lies beside a case, under the same name."""
import sys
from pathlib import Path

import rig


def play(scale, judge):
    """`judge(report)` gives whether the promise held, and what it saw."""
    scenario = Path(sys.argv[0]).with_suffix(".toml").read_text()
    rig.play(lambda folder: judge(rig.report_of(folder, scenario, "--scale", str(scale))))
