#!/usr/bin/env python3
"""A battle spills for its audience before its first vote, and gets its final. Its first tally cell is then restored by the runbook, and a gift is resent.

CONTROL=1: that cell is only restarted. SPILL=0: it is restored, but the battle has no audience and does not spill.
"""
import os, shutil, subprocess, time
from rig import CONTROL, main, need, sh


def case(fleet):
    fleet.plan(size=3, edges=3, tally_votes_per_s=8, edge_viewers=3)  # Four viewers are then a large audience.
    fleet.up()
    first = list(fleet.tallies)
    for node in first:
        node.stop()
        sh("cp", "-a", node.folder, f"{node.data}.backup")
        node.start()
        fleet.settle()
    battle = fleet.battle()
    fleet.edit("--tally-cells", 3, "--cell-size", 3, "--lanes", 1)
    for node in fleet.tallies:
        node.process or node.start()
    fleet.found()
    if os.environ.get("SPILL") != "0":
        watch = [fleet.program, "watch", battle, "--fleet", fleet.file]
        for _ in range(4):
            subprocess.Popen(watch, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        need(lambda: sum(node.metric("stage_spills_total") for node in fleet.stages), "the battle spills")
    for node in first:  # A new leader of the lane is told of the spill at once, and otherwise only after a vote.
        node.stop()
        node.start()
        fleet.settle()
    time.sleep(1)
    gift = {"id": os.urandom(16).hex(), "host": "a", "points": 1000}

    def send():
        return fleet.insist("POST", f"battles/{battle}/votes", gift)["verdict"]

    def listed():
        return fleet.insist("GET", f"battles/{battle}/gifts/{gift['id']}")["counted"]

    verdicts = [send()]
    fleet.final(battle, "close")
    need(listed, "the gift is listed")

    everyone = [node for node in fleet.nodes.values() if node.process]
    for node in everyone:
        node.kill()
    for node in [] if CONTROL else first:
        shutil.rmtree(node.folder)
        sh("cp", "-a", f"{node.data}.backup", node.folder)
    for node in everyone:
        node.start()
    fleet.settle()
    for _ in range(3):
        verdicts.append(send())
        time.sleep(5)
    final = fleet.insist("GET", f"battles/{battle}")
    return (
        verdicts == ["counted"] + ["already_counted"] * 3,
        f"one gift of 1000 was answered {verdicts}. The final is {final['outcome']} "
        f"{[host.get('points') for host in final['hosts']]}, and its list has the gift: {listed()}",
    )


main(case)
