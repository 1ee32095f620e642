#!/usr/bin/env python3
"""Two machines of three are moved with --carry-folders --unchecked while all are down, and no folder arrives.

The cells must wait until the operator gives the folders up. CONTROL=1: he does so at once.
"""
import pathlib
from rig import CONTROL, Machine, MachineFleet, main, wait


def case(fleet):
    *olds, stays = fleet.plan(3, 3)
    fleet.up()
    fleet.stop()
    news = [Machine(fleet, 7), Machine(fleet, 8)]
    fleet.carry(olds, news, "--unchecked")
    fleet.machines = [*news, stays]
    fleet.tell()
    for machine in fleet.machines:
        machine.start()
    if not CONTROL and wait(lambda: "is led by" in fleet.status().stdout, 5):
        return False, "a cell goes on without the folders"
    for folder in pathlib.Path(stays.data).iterdir():
        (folder / "others-are-lost").touch()
    fleet.settle()
    return True, "the cells went on only at the operator's word"


main(case, MachineFleet)
