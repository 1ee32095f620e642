#!/usr/bin/env python3
"""Two machines of three are moved with --carry-folders, and their folders with them. They boot again, on their old fleet files, before the third has the new file.

CONTROL=1: they boot after it has.
"""
import glob, shutil, time
from rig import CONTROL, Machine, MachineFleet, Receiver, main, need, points, say, wait


def case(fleet):
    *olds, stays = fleet.plan(3, 3)
    hook = Receiver()
    fleet.rewrite(fleet.text() + hook.section)
    fleet.up()
    battle = fleet.battle(voting_s=20)
    fleet.gift(battle, 10, "a")
    news = [Machine(fleet, 7), Machine(fleet, 8)]
    fleet.carry(olds, news)
    fleet.stop(olds)
    for old, new in zip(olds, news):
        shutil.copytree(old.data, new.data, dirs_exist_ok=True)
        shutil.move(old.data, f"{old.data}.moved")
    if CONTROL:
        stays.tell()
        time.sleep(2)
    for old in olds:
        old.start()
    time.sleep(5)
    fleet.machines = [*news, stays]
    fleet.tell()
    for new in news:
        new.start()
    fleet.settle()
    say("status exits 0, and a gift on the new fleet is", fleet.gift(battle, 500, "b"))
    need(lambda: hook.taken.get(battle), "the final is posted", 100)
    # A second cell's close would be a minute late. Members that have no logs by now have nobody left to copy from.
    has_logs = any(glob.glob(f"{old.data}/*/wal-*") for old in olds)
    wait(lambda: len(hook.taken[battle]) > 1, 80 if has_logs and not CONTROL else 5)
    posts = [(post["outcome"], points(post)) for post in hook.taken[battle]]
    return all(post[1] == [10, 500] for post in posts), f"[10, 500] were acknowledged, and the webhook got {posts}"


main(case, MachineFleet)
