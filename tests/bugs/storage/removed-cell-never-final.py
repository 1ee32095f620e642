#!/usr/bin/env python3
"""A tally cell is retired by the runbook. The stage is then restored to a backup in which a battle votes there.

WAY=restart: no restore. The cell dies and is removed under the battle, and the stage is restarted. CONTROL=1: the cell stays.
"""
import os, shutil
from rig import CONTROL, main, need, sh, wait

RESTORE = os.environ.get("WAY") != "restart"


def case(fleet):
    fleet.plan(size=3, cut_window_s=3, keep_vote_ids_s=1)
    fleet.up()
    battle, old = fleet.battle(), list(fleet.tallies)
    fleet.gifts(battle, 1)
    for node in fleet.stages * RESTORE:
        node.stop()
        sh("cp", "-a", node.folder, f"{node.data}.backup")
        node.start()
        fleet.settle()
    fleet.edit("--tally-cells", 2, "--cell-size", 3, "--lanes", 1)
    for node in fleet.tallies:
        node.process or node.start()
    fleet.tool("found", "--fleet", fleet.file)
    fleet.edit("--drain", "cell:2")
    fleet.settle()
    if RESTORE:
        fleet.final(battle)
        need(lambda: not any(n.metric("tally_vote_ids") + n.metric("tally_watching_stages") for n in old), "it is idle")
    if not CONTROL:
        fleet.edit("--remove", "cell:2", "--unchecked")
        for node in old:
            node.stop()

    for node in fleet.stages:
        node.kill()
    for node in fleet.stages:
        if RESTORE:
            shutil.rmtree(node.folder)
            sh("cp", "-a", f"{node.data}.backup", node.folder)
        node.start()
    if not wait(lambda: fleet.api("POST", f"battles/{battle}/end")[0] == 200, 20):
        return False, "`end` stays unavailable"
    outcome = fleet.final(battle)["outcome"]
    return outcome == ("exact" if CONTROL and not RESTORE else "lost"), f"the battle ends {outcome}"


main(case)
