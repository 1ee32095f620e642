#!/usr/bin/env python3
"""A fleet is moved with --replace --carry-folders, as that command says. The old machines later boot again.

SIZE=3: three machines and cells of three, not one. CONTROL=1: they stay off. UNCHECKED=1: with --unchecked.
"""
import os, shutil
from rig import CONTROL, Machine, MachineFleet, Receiver, main, need, points, say, wait


def case(fleet):
    size = int(os.environ.get("SIZE", 1))
    olds = fleet.plan(size, size)
    hook = Receiver()
    fleet.rewrite(fleet.text() + hook.section)
    fleet.up()
    battle = fleet.battle(voting_s=8)
    fleet.gift(battle, 10, "a")
    news = [Machine(fleet, 7 + n) for n in range(size)]
    fleet.carry(olds, news, *(["--unchecked"] if os.environ.get("UNCHECKED") else []))
    fleet.stop()
    fleet.machines = news
    fleet.tell()
    for old, new in zip(olds, news):
        shutil.copytree(old.data, new.data, dirs_exist_ok=True)
        new.start()
    fleet.settle()
    say("a gift on the new machine is", fleet.gift(battle, 500, "b"))
    need(lambda: hook.taken.get(battle), "the final is posted")
    for old in [] if CONTROL else olds:
        old.start()
    wait(lambda: len(hook.taken[battle]) > 1, 30)
    posts = [(post["outcome"], points(post)) for post in hook.taken[battle]]
    return all(post == posts[0] for post in posts), f"the webhook got {posts}"


main(case, MachineFleet)
