#!/usr/bin/env python3
"""Every machine is backed up in turn and restored. A battle was capped and closed between the stage's backup and the tally's.

CONTROL=1: it is capped before the first backup.
"""
import shutil, time
from rig import CONTROL, MachineFleet, main, points


def case(fleet):
    machines = fleet.plan(2, 1)
    fleet.set(tally_vote_ids=20000)
    fleet.up()
    battle = fleet.battle()
    order = fleet.stage_first()
    for machine in order:
        if machine is order[0 if CONTROL else 1]:
            fleet.gifts(battle, 13000, points=1, batch=1000)
            while fleet.gift(battle) != "full":
                pass
        if machine is order[1]:
            first = fleet.final(battle, "close")
        machine.stop()
        shutil.copytree(machine.data, machine.data + ".backup")
        machine.start()
        fleet.settle()
    fleet.stop(number=9)
    for machine in machines:
        shutil.rmtree(machine.data)
        shutil.copytree(machine.data + ".backup", machine.data)
        machine.start()
    fleet.settle()
    time.sleep(3)
    final = fleet.final(battle, "close")
    return (
        final["outcome"] != "exact",
        f"{first['outcome']} {points(first)} comes back as {final['outcome']} {points(final)}",
    )


main(case, MachineFleet)
