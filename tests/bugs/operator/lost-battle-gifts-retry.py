#!/usr/bin/env python3
"""A tally cell loses all its disks and is founded anew, as the runbook says. A gift then goes to a battle that was voting.

RESTORE=1: the cell is restored from a backup instead. CONTROL=1: it is only restarted.
"""
import os, secrets, shutil, time
from rig import CONTROL, MachineFleet, main


def case(fleet):
    machines = fleet.plan(3, 3)
    fleet.up()
    battle = fleet.battle(voting_s=3600)
    folders = [f"{m.data}/{m.nodes('tally')[0]['name']}" for m in machines]
    for machine, folder in zip(machines, folders):
        machine.stop()
        shutil.copytree(folder, f"{folder}.backup")
        machine.start()
        fleet.settle()
    fleet.gift(battle, 5)
    fleet.stop(number=9)
    for machine, folder in zip(machines, folders):
        if not CONTROL:
            shutil.rmtree(folder)
            if os.environ.get("RESTORE"):
                shutil.copytree(f"{folder}.backup", folder)
        machine.start()
    fleet.found()
    time.sleep(3)
    free = fleet.lasting("POST", f"battles/{battle}/votes", {"id": secrets.token_hex(16), "host": "a"})[1]
    gift = fleet.gift(battle, 7, seconds=30)
    read = fleet.insist("GET", f"battles/{battle}")
    return gift == ("counted" if CONTROL else "expired"), (
        f"a free vote is {free.get('verdict')}, and a gift is {gift} after up to 30 s of retries. The battle is "
        f"{read['phase']}, {read['outcome']}, with {read['time_left_s']} s left, and status exits {fleet.status().returncode}"
    )


main(case, MachineFleet)
