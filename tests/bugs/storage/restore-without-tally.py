#!/usr/bin/env python3
"""A stage cell is restored while its tally is away, and one battle is closed and another taken down. CONTROL=1 only restarts it."""
import os, shutil, threading, time
from rig import CONTROL, Bulk, main, need, sh


def case(fleet):
    fleet.plan(size=3)
    fleet.up()
    battles = closed, taken_down = fleet.battle(), fleet.battle()
    for battle in battles:
        fleet.gifts(battle, 3)
    for node in fleet.stages:
        node.stop()
        sh("cp", "-a", node.folder, f"{node.data}.backup")
        node.start()
        fleet.settle()
    for battle in battles:
        fleet.gifts(battle, 5)
    for node in fleet.tallies + fleet.stages:
        node.kill()
    for node in fleet.stages:
        if not CONTROL:
            shutil.rmtree(node.folder)
            sh("cp", "-a", f"{node.data}.backup", node.folder)
        node.start()
    fleet.insist("POST", f"battles/{taken_down}/take-down")
    time.sleep(1)

    # Gifts that are first sent after the take-down race the stage for the returning tally.
    verdicts = []

    def send_late():
        bulk, vote = Bulk(fleet), (os.urandom(16), 0, 1000)
        while (verdict := bulk.cast(taken_down, [vote])[0]) not in ("counted", "already_counted", "closed"):
            time.sleep(0.01)
        verdicts.append(verdict)

    for _ in range(4):
        threading.Thread(target=send_late, daemon=True).start()
    end = time.monotonic() + 7
    while time.monotonic() < end:
        fleet.api("POST", f"battles/{closed}/close")
        time.sleep(0.2)
    for node in fleet.tallies:
        node.start()
    finals = [fleet.final(battle, "close") for battle in battles]
    need(lambda: len(verdicts) == 4, "the late gifts are answered")
    seen = [(final["outcome"], final["hosts"][0].get("points")) for final in finals]
    wanted = [("exact", 40), ("exact", 40)]
    return (
        seen == wanted and set(verdicts) == {"closed"},
        f"40 points were acknowledged in each, the finals are {seen}, and late gifts got the verdicts {verdicts}",
    )


main(case)
