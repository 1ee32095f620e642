#!/usr/bin/env python3
"""Three machines are replaced one by one. Their cells are later carried back, and copied over the old folders.

EARLIER=1: those lack the notes that 0.9.0 did not write. CONTROL=1: they are gone.
"""
import glob, os, shutil
from rig import CONTROL, Machine, MachineFleet, main, need, points, wait


def case(fleet):
    firsts = list(fleet.plan(3, 3))
    noted = lambda: all(len(glob.glob(f"{machine.data}/*/original")) == 2 for machine in fleet.machines)
    fleet.up()
    battle = fleet.battle()
    for _ in range(3):  # Each start leaves a write-ahead file.
        fleet.gift(battle, 1, "a")
        fleet.stop()
        fleet.up()
    need(noted, "the folders note where they are")
    for number, first in enumerate(firsts):
        first.stop()
        successor = fleet.machines[number] = Machine(fleet, 4 + number)
        fleet.edit("--replace", first.name, successor.spec)
        fleet.tell()
        successor.start()
        fleet.settle()
    fleet.gift(battle, 500, "b")
    need(noted, "the new folders note where they are")

    successors = fleet.machines
    fleet.carry(successors, firsts)
    fleet.stop()
    fleet.machines = firsts
    fleet.tell()

    def arrive(emptied):
        for successor, first in zip(successors, firsts):
            if emptied:
                shutil.rmtree(first.data)
            for stamp in glob.glob(f"{first.data}/*/served-*") if os.environ.get("EARLIER") else []:
                os.remove(stamp)
            shutil.copytree(successor.data, first.data, dirs_exist_ok=True)
            first.start()

    arrive(CONTROL)
    if not CONTROL:
        refused = lambda: all(first.said().count("files of two folders") >= 2 for first in firsts)
        wait(lambda: refused() or fleet.status().returncode == 0, 15)
        if not refused():
            read = points(fleet.lasting("GET", f"battles/{battle}", seconds=3)[1])
            return False, f"the mixed folders are not refused, and the battle has {read} of [3, 500]"
        fleet.stop()
        arrive(True)
    fleet.settle()
    final = points(fleet.final(battle, "close"))
    return final == [3, 500], f"the final is {final}"


main(case, MachineFleet)
