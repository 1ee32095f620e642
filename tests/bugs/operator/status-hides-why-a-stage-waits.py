#!/usr/bin/env python3
"""A stage cell waits for the operator, and `status` must give the words that "A cell waits" in docs/runbook.md goes by.

WAY=history: two members of three are restored from a time that the cell gave up. CONTROL=1: no battle ends meanwhile.
WAY=damage: a cell of one has lost entries. CONTROL=1: its battles had no gifts.
"""
import glob, os, shutil, time
from rig import CONTROL, MachineFleet, main, need, wait


def play(fleet, gifts=True):
    battle = fleet.battle(result_s=1)
    if gifts:
        fleet.gift(battle, 7)
    fleet.final(battle)


def history(fleet):
    machines = fleet.plan(3, 3)
    fleet.set(cut_window_s=3, keep_vote_ids_s=1)
    fleet.up()

    def back_up(name):
        for machine in machines:
            machine.stop()
            shutil.copytree(machine.data, f"{machine.data}.{name}")
            machine.start()
            fleet.settle()

    def restore(some, name):
        fleet.stop()
        for machine in some:
            shutil.rmtree(machine.data)
            shutil.copytree(f"{machine.data}.{name}", machine.data)
        for machine in machines:
            machine.start()

    back_up("early")
    restore([], "")
    fleet.settle()
    back_up("late")
    restore(machines, "early")
    fleet.settle()
    if not CONTROL:
        play(fleet)
        need(lambda: not any(m.metric("stage", "stage_battles") for m in machines), "the result is stored")
    restore(machines[:2], "late")
    return "is of another history"


def damage(fleet):
    machines = fleet.plan(1, 1)
    fleet.set(log_snapshot_bytes=65536)
    fleet.up()
    play(fleet, not CONTROL)
    folder = f"{machines[0].data}/stage0"
    for _ in range(100):
        fleet.battle()
    need(lambda: glob.glob(f"{folder}/snap*"), "a snapshot", 100)
    time.sleep(3)
    fleet.stop(number=9)
    newest = max(glob.glob(f"{folder}/wal-0*"))
    os.truncate(newest, os.path.getsize(newest) // 2)
    machines[0].start()
    return "have lost entries"


def case(fleet):
    words = {"history": history, "damage": damage}[os.environ.get("WAY", "history")](fleet)
    lines = lambda: [" ".join(line.split()) for line in fleet.status().stdout.splitlines() if line.startswith("stage")]
    shown = wait(lambda: any(words in line for line in lines()), 20)
    need(lambda: "WAITS" in lines()[-1], "the cell waits", 1)
    return shown, f"`status` {'says' if shown else 'never says'} \"{words}\": {lines()}"


main(case, MachineFleet)
