#!/usr/bin/env python3
"""Folders are carried to a machine that never starts, and released there for another. CONTROL=1: it has served once."""
import os, shutil
from rig import CONTROL, Machine, MachineFleet, main, need


def case(fleet):
    (first,) = fleet.plan(1, 1)
    fleet.up()
    (second,) = fleet.machines = [Machine(fleet, 7)]
    fleet.carry([first], [second])
    first.stop()
    shutil.copytree(first.data, second.data, dirs_exist_ok=True)
    fleet.tell()
    folders = [f"{second.data}/{name}" for name in ("stage0", "tally0")]
    if CONTROL:
        second.start()
        need(lambda: not any(os.path.exists(f"{folder}/places-left") for folder in folders), "it serves")
        second.stop()
    for folder in folders:
        fleet.tool("inspect", "--release", folder, "--to", "m9=127.0.1.9")
    second.start()
    refused = lambda: "has moved it" in second.said()
    need(lambda: refused() or fleet.status().returncode == 0, "the folders run or are refused")
    return refused(), f"the released folders {'are refused' if refused() else 'run'}"


main(case, MachineFleet)
