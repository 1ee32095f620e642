#!/usr/bin/env python3
"""Two machines of three are moved with --carry-folders, and the new ones first start without the folders.

The third may lack the last commits, so the cells must wait. CONTROL=1: they start only with the folders.
"""
import shutil
from rig import CONTROL, Machine, MachineFleet, main, points, wait


def case(fleet):
    *olds, stays = fleet.plan(3, 3)
    fleet.up()
    battle = fleet.battle()
    fleet.gift(battle, 10, "a")
    news = [Machine(fleet, 7), Machine(fleet, 8)]
    fleet.carry(olds, news)
    fleet.stop(olds)
    fleet.machines = [*news, stays]
    fleet.tell()
    if not CONTROL:
        for new in news:
            new.start()
        if wait(lambda: fleet.status().returncode == 0, 15):
            return False, "status exits 0 without the folders"
        fleet.stop(news)
    for old, new in zip(olds, news):
        shutil.rmtree(new.data)
        shutil.copytree(old.data, new.data)
        new.start()
    fleet.settle()
    final = points(fleet.final(battle, "close"))
    return final == [10, 0], f"with the folders, the final is {final}"


main(case, MachineFleet)
