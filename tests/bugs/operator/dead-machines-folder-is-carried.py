#!/usr/bin/env python3
"""A dead machine's folders are copied after --carry-folders --unchecked, and the operator forgets to release them.

The copies must not run while the originals can. CONTROL=1: he releases them first.
"""
import glob, shutil
from rig import CONTROL, Machine, MachineFleet, main, need, points


def case(fleet):
    (old,) = fleet.plan(1, 1)
    fleet.up()
    battle = fleet.battle()
    fleet.gift(battle, 10, "a")
    need(lambda: len(glob.glob(f"{old.data}/*/original")) == 2, "the folders note where they are")
    fleet.stop()
    (new,) = fleet.machines = [Machine(fleet, 7)]
    fleet.edit("--replace", old.name, new.spec, "--carry-folders", "--unchecked")
    fleet.tell()
    if not CONTROL:
        shutil.copytree(old.data, new.data, dirs_exist_ok=True)
        new.start()
        need(lambda: "--release" in new.said() or fleet.status().returncode == 0, "the copies run or are refused")
        if "--release" not in new.said():
            return False, "the copies run, and so could the originals"
        new.stop()
    for name in ("stage0", "tally0"):
        fleet.tool("inspect", "--release", f"{old.data}/{name}/", "--to", new.spec)
    shutil.copytree(old.data, new.data, dirs_exist_ok=True)
    new.start()
    old.start()
    fleet.settle()
    need(lambda: all(f"still has {name}" in old.said() for name in ("stage0", "tally0")), "the originals are refused")
    final = points(fleet.final(battle, "close"))
    return final == [10, 0], f"the final is {final}"


main(case, MachineFleet)
