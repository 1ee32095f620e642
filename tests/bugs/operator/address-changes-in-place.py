#!/usr/bin/env python3
"""A fleet's only machine gets another address. Its folders are no copies, so they need no release.

CONTROL=1: it keeps its address.
"""
import glob
from rig import CONTROL, MachineFleet, main, points, wait


def case(fleet):
    (machine,) = fleet.plan(1, 1)
    fleet.up()
    battle = fleet.battle()
    fleet.gift(battle, 10, "a")
    wait(lambda: len(glob.glob(f"{machine.data}/*/original")) == 2, 5)
    if not CONTROL:
        fleet.rewrite(fleet.text().replace(machine.address, "127.0.1.9"))
    fleet.tell()
    if not wait(lambda: fleet.status().returncode == 0, 30):
        return False, "the fleet does not come back"
    final = points(fleet.final(battle, "close"))
    return final == [10, 0], f"the final is {final}"


main(case, MachineFleet)
