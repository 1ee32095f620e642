#!/usr/bin/env python3
"""A further tally cell of one battle is out, a host of that battle is removed, and the first cell changes its leader. Another battle has no lane in the cell that is out.

CONTROL=1: no host is removed.
"""
import os, subprocess, threading, time
from collections import Counter
from rig import CONTROL, main, need


def case(fleet):
    fleet.plan(size=3, edges=3, tally_votes_per_s=8, edge_viewers=3)  # Four viewers are then a large audience.
    fleet.up()
    first = list(fleet.tallies)
    for node in first:  # As at any upgrade. A member that has started from a snapshot does as well.
        node.stop()
    for node in first:
        node.start()
    fleet.settle()
    large = fleet.battle(hosts=[{"id": id} for id in "abc"])
    calm = fleet.battle(voting_s=30)
    zero = time.monotonic() + 30
    fleet.edit("--tally-cells", 3, "--cell-size", 3, "--lanes", 1)
    for node in fleet.tallies:
        node.process or node.start()
    fleet.found()
    watch = [fleet.program, "watch", large, "--fleet", fleet.file]
    for _ in range(4):
        subprocess.Popen(watch, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(lambda: sum(node.metric("stage_spills_total") for node in fleet.stages), "the battle spills")
    for node in fleet.tallies[-3:]:
        node.kill()
    if not CONTROL:
        fleet.api("POST", f"battles/{large}/hosts/c/remove")

    verdicts = []

    def send():
        gift = {"id": os.urandom(16).hex(), "host": "a", "points": 1}
        verdicts.append(fleet.insist("POST", f"battles/{calm}/votes", gift, 100)["verdict"])

    send()
    need(lambda: [node for node in first if node.metric("log_leading")], "the lane has a leader")[0].stop()
    senders = []
    while time.monotonic() < zero - 3:
        senders.append(threading.Thread(target=send))
        senders[-1].start()
        time.sleep(1)
    for sender in senders:
        sender.join()
    final = fleet.final(calm, "close")
    points = final["hosts"][0].get("points")
    return (
        final["outcome"] == "exact" and points == len(senders) + 1,
        f"the calm battle ends {final['outcome']} with {points} of {len(senders) + 1} timely gifts: {dict(Counter(verdicts))}",
    )


main(case)
