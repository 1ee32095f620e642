#!/usr/bin/env python3
"""A battle spills for its audience before its first vote. Its first tally cell is then restored from its backup, while a gift is resent.

CONTROL=1: that cell is only restarted.
"""
import os, shutil, signal, subprocess, threading, time
from rig import CONTROL, main, need, sh, wait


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

    def send(gift):
        return fleet.insist("POST", f"battles/{battle}/votes", gift)["verdict"]

    verdicts = [send(gift)]
    send({"id": os.urandom(16).hex(), "host": "b", "points": 1500})

    for node in first:
        node.kill()
    for node in [] if CONTROL else first:
        shutil.rmtree(node.folder)
        sh("cp", "-a", f"{node.data}.backup", node.folder)
    again = threading.Thread(target=lambda: verdicts.append(send(gift)))
    again.start()
    # Without this pause, the resend wins its race with the stage's order in about half of the runs.
    for node in fleet.stages:
        node.process.send_signal(signal.SIGSTOP)
    for node in first:
        node.start()
    need(lambda: any(node.metric("log_leading") for node in first), "the lane has a leader")
    wait(lambda: any(node.metric("tally_votes_total") for node in first), 4)
    for node in fleet.stages:
        node.process.send_signal(signal.SIGCONT)
    again.join()
    fleet.settle()
    final = fleet.final(battle, "close")
    points = [host.get("points") for host in final["hosts"]]
    return (
        final["outcome"] == "exact" and points == [1000, 1500],
        f"one gift of 1000 was answered {verdicts}, and the final is {final['outcome']} {points}",
    )


main(case)
