#!/usr/bin/env python3
"""A host is removed after the tally cell's backup, and that cell is then restored.

CONTROL=1: it is only restarted.
"""
import os, shutil, time
from rig import CONTROL, main, sh


def case(fleet):
    fleet.plan(size=3)
    fleet.up()
    battle = fleet.battle(hosts=[{"id": host} for host in "abc"])
    fleet.gifts(battle, 1)
    for node in fleet.tallies:
        node.stop()
        sh("cp", "-a", node.folder, f"{node.data}.backup")
        node.start()
        fleet.settle()
    fleet.insist("POST", f"battles/{battle}/hosts/c/remove")
    for node in fleet.tallies:
        node.kill()
    for node in fleet.tallies:
        if not CONTROL:
            shutil.rmtree(node.folder)
            sh("cp", "-a", f"{node.data}.backup", node.folder)
        node.start()
    fleet.settle()
    time.sleep(5)
    answer = fleet.api("POST", f"battles/{battle}/votes", {"id": os.urandom(16).hex(), "host": "c", "points": 1000})[1]
    final = fleet.final(battle)
    verdict, host = answer.get("verdict") or answer["error"], final["hosts"][2]
    return (
        (verdict, final["outcome"], host.get("points")) == ("unknown_host", "exact", 0),
        f"a gift for the removed host is {verdict}, and the final is {final['outcome']} with {host.get('points')} points for her",
    )


main(case)
