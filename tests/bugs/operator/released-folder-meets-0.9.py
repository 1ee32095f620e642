#!/usr/bin/env python3
"""0.9.0 must refuse a released folder, by the command's note or by hand, until the folder has served on its new machine.

The case applies that release's rule to the files: it refuses a snapshot whose first record has a version above 9.
"""
import glob, shutil, struct
from rig import Machine, MachineFleet, main, wait


def barred(machine):
    """The cell is too young to have a real snapshot."""
    heads = [open(file, "rb").read(19) for file in glob.glob(f"{machine.data}/*/snapshot-" + "[0-9]" * 5)]
    return sum(kind == 0 and version > 9 for kind, version in (struct.unpack("<16xBH", head) for head in heads))


def case(fleet):
    (machine,) = fleet.plan(1, 1)
    fleet.up()
    seen = [barred(machine)]
    for number, by_hand in (7, False), (8, True):
        old, machine = machine, Machine(fleet, number)
        if by_hand:
            old.stop()
            for name in ("stage0", "tally0"):
                fleet.tool("inspect", "--release", f"{old.data}/{name}", "--to", machine.spec)
        fleet.carry([old], [machine], *["--unchecked"] * by_hand)
        fleet.stop()
        seen.append(barred(old))
        shutil.copytree(old.data, machine.data, dirs_exist_ok=True)
        fleet.machines = [machine]
        fleet.tell()
        machine.start()
        fleet.settle()
        wait(lambda: not glob.glob(f"{machine.data}/*/snapshot-*"), 10)
        seen.append(barred(machine))
    return seen == [0, 2, 0, 2, 0], f"0.9.0 would refuse so many folders after each step: {seen}"


main(case, MachineFleet)
