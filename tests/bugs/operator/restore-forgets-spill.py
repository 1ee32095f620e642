#!/usr/bin/env python3
"""Every machine is backed up in turn and restored. A battle spilled between the stage's last backup and the tally's.

WAY=open: it is still voting at the restore. CONTROL=1: it spills before the first backup.
"""
import os, shutil, time
from rig import CONTROL, MachineFleet, main, points, say

OPEN = os.environ.get("WAY") == "open"


def case(fleet):
    machines = fleet.plan(3, 1, "--tally-cells", 2)
    fleet.set(tally_vote_ids=20000)
    fleet.up()
    battle = fleet.battle()
    fleet.gift(battle, 7, "b")
    order = fleet.stage_first()
    for machine in order:
        if machine is order[0 if CONTROL else 1]:
            fleet.gifts(battle, 20000, points=1, batch=1000)
            fleet.gift(battle, 50000, "b")
        if machine is order[1] and not OPEN:
            first = fleet.final(battle, "close")
            say("the first final is", first["outcome"], points(first))
        machine.stop()
        shutil.copytree(machine.data, machine.data + ".backup")
        machine.start()
        fleet.settle()

    fleet.stop(number=9)
    for machine in machines:
        shutil.rmtree(machine.data)
        shutil.copytree(machine.data + ".backup", machine.data)
    for machine in machines:
        machine.start()
    fleet.settle()
    time.sleep(3)
    verdict = fleet.gift(battle, 1, "a", seconds=10) if OPEN else "not sent"
    final = fleet.final(battle, "close")
    held = final["outcome"] == "lost" or points(final) == [20000 + (verdict in ("counted", "already_counted")), 50007]
    return (
        held,
        f"[20000, 50007] were acknowledged, a new gift is {verdict}, and the final is {final['outcome']} {points(final)}",
    )


main(case, MachineFleet)
