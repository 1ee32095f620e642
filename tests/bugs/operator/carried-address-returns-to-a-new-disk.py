#!/usr/bin/env python3
"""Two of three machines are carried, and get other addresses. One gets an empty disk there, and then the addresses are changed back.
Its folders are no copies, so they should run. CONTROL=1: it keeps its disk."""
# KNOWN BUG: refused as copies
import glob, shutil
from rig import CONTROL, Machine, MachineFleet, main, need


def case(fleet):
    *olds, stayer = fleet.plan(3, 3)
    fleet.up()
    news = [Machine(fleet, 7), Machine(fleet, 8)]
    fleet.carry(olds, news)
    fleet.stop()
    for old, new in zip(olds, news):
        shutil.copytree(old.data, new.data, dirs_exist_ok=True)
    fleet.machines = [*news, stayer]
    carried = fleet.text()
    elsewhere = carried.replace("127.0.1.7", "127.0.2.7").replace("127.0.1.8", "127.0.2.8")

    def refused():
        return "is a copy" in news[0].said()

    def run_on(text):
        fleet.stop()
        fleet.rewrite(text)
        fleet.tell()
        for machine in fleet.machines:
            machine.start()
        need(lambda: refused() or fleet.status().returncode == 0, "the folders run or are refused")
        need(lambda: refused() or not any(glob.glob(f"{new.data}/*/places-left") for new in news), "the move is over")

    run_on(carried)
    run_on(elsewhere)
    fleet.stop()
    for folder in [] if CONTROL else glob.glob(f"{news[0].data}/*/"):
        shutil.rmtree(folder)
    run_on(elsewhere)
    need(lambda: not refused(), "the folders have run so far", 1)
    run_on(carried)
    return not refused(), "its own folders are refused as copies" if refused() else "the folders run"


main(case, MachineFleet)
