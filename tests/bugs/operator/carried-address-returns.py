#!/usr/bin/env python3
"""A carried machine gets another address, and then the one to which it was carried. CONTROL=1: it keeps its address.

A new carry to that address needs a release all the same. The very folders stand in for its block copy.
"""
import glob, shutil
from rig import CONTROL, Machine, MachineFleet, main, need


def case(fleet):
    (old,) = fleet.plan(1, 1)
    fleet.up()
    new = Machine(fleet, 7)
    fleet.carry([old], [new])
    fleet.stop()
    shutil.copytree(old.data, new.data, dirs_exist_ok=True)
    fleet.machines = [new]
    carried = fleet.text()
    elsewhere = carried if CONTROL else carried.replace(new.address, "127.0.1.8")

    def runs():
        fleet.tell()
        new.start()
        need(lambda: "is a copy" in new.said() or fleet.status().returncode == 0, "the folders run or are refused")
        return "is a copy" not in new.said()

    for text in carried, elsewhere, carried, elsewhere:
        fleet.rewrite(text)
        if not runs():
            return False, "its own folders are refused as copies"
        need(lambda: not glob.glob(f"{new.data}/*/places-left"), "the move is over")
        new.stop()
    if CONTROL:
        return True, "the folders run"
    fleet.edit("--replace", new.name, new.spec, "--carry-folders", "--unchecked")
    if runs():
        return False, "the copies run, and so could the originals"
    return True, "the folders run at each address, and their copies do not"


main(case, MachineFleet)
