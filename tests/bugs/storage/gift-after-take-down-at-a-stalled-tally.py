#!/usr/bin/env python3
"""The tally is paused, and the stage is cut off and restarts. A second after it has confirmed a take-down, a gift is
first sent to an edge that has not heard of that. CONTROL=1 leaves out the restart."""
import os, signal, threading, time
from rig import CONTROL, drop, main, need, nft, points


def addresses(nodes):
    return {node.entry["address"] for node in nodes}


def case(fleet):
    cells = ["--cell-size", 3, "--stage-cells", 1, "--tally-cells", 1, "--shards", 1, "--lanes", 1]
    fleet.plan_on(9, *cells, "--edges", 9, "--relays", 9, "--mixers", 1)
    fleet.up()
    at = [edge.entry["address"] for edge in fleet.edges]
    stage = addresses(fleet.stages)
    near, far = at.index(min(stage)), at.index(min(set(at) - stage - addresses(fleet.tallies)))
    battle = fleet.battle()
    path = f"battles/{battle}"
    for edge in near, far:
        fleet.insist("POST", f"{path}/votes", {"id": os.urandom(16).hex(), "host": "a", "points": 20}, edge=edge)

    for node in fleet.tallies:
        node.process.send_signal(signal.SIGSTOP)
    inside, outside = ("{ " + ", ".join(side) + " }" for side in (stage, set(at) - stage))
    drop(f"ip saddr {inside} ip daddr {outside}", f"ip saddr {outside} ip daddr {inside}")
    if not CONTROL:
        for node in fleet.stages:
            node.kill()
        for node in fleet.stages:
            node.start()
    fleet.insist("POST", f"{path}/take-down", edge=near)
    time.sleep(1)
    answers, gift = [], {"id": os.urandom(16).hex(), "host": "b", "points": 1000}
    send = lambda: answers.append(fleet.lasting("POST", f"{path}/votes", gift, 40, far)[1])
    threading.Thread(target=send, daemon=True).start()
    time.sleep(0.3)
    for node in fleet.tallies:
        node.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    nft("delete table ip faults")

    final = fleet.await_final(battle, edge=near)
    verdict = need(lambda: answers, "the gift is answered", 45)[0].get("verdict")
    held = points(final) == [40, 0] and verdict == "closed"
    return held, f"a gift first sent after the take-down is {verdict}, and the final is {points(final)}"


main(case)
