#!/usr/bin/env python3
"""A stage cell of one loses the end of its log while the platform's webhook is down, and the operator accepts the loss.

CONTROL=1: the battles were created before the lost part.
"""
import glob, os, time
from rig import CONTROL, MachineFleet, Receiver, main, need, wait


def case(fleet):
    (machine,) = fleet.plan(1, 1)
    fleet.set(cut_window_s=3, keep_vote_ids_s=1)
    hook = Receiver()
    hook.answer = 500
    fleet.rewrite(fleet.text() + hook.section)
    fleet.up()
    create = lambda: [fleet.battle(result_s=1) for _ in range(3)]
    battles = create() if CONTROL else []
    wal = max(glob.glob(f"{machine.data}/stage0/wal-0*"))
    kept = os.path.getsize(wal)
    battles = battles or create()
    for battle in battles:
        fleet.gift(battle, 7)
        fleet.final(battle)
    need(lambda: not machine.metric("stage", "stage_battles"), "the results are stored")
    time.sleep(2)
    fleet.stop(number=9)
    os.truncate(wal, kept)
    fleet.tool("inspect", "--accept-loss", f"{machine.data}/stage0")
    hook.answer = 200
    machine.start()
    fleet.settle()
    wait(lambda: len(hook.taken) == 3, 20)
    outcomes = [fleet.lasting("GET", f"battles/{battle}")[1].get("outcome") for battle in battles]
    waiting = machine.metric("stage", "stage_webhooks_waiting")
    return len(hook.taken) == 3, f"the results are {outcomes}, {len(hook.taken)} were posted, and {waiting:.0f} wait"


main(case, MachineFleet)
