#!/usr/bin/env python3
"""In a fleet of three machines, one machine's wall clock is two hours ahead. A host dials its ingest node with a fresh
token for an hour, which the edge on the same machine takes. She must get on air, and stay connected between two battles
while no edge runs. CONTROL=1 leaves the clock right."""
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    logs = ["--cell-size", 1, "--shards", 1, "--lanes", 1]
    fleet.plan_on(3, *logs, "--edges", 3, "--relays", 1, "--mixers", 1, "--ingests", 3)
    ingests = [node for node in fleet.nodes.values() if node.role == "ingest"]
    ingests.sort(key=lambda node: node.entry["address"] == fleet.stages[0].entry["address"])
    machine = [node for node in fleet.nodes.values() if node.entry["address"] == ingests[0].entry["address"]]
    for node in machine:
        node.wrong_clock(0 if CONTROL else 7200)
    fleet.up()
    battle = air.battle(fleet)
    key = fleet.token("host", "--room", "room-1", "--host", "ana")
    beside = next(number for number, edge in enumerate(fleet.edges) if edge in machine)
    fleet.api("GET", f"battles/{battle}", edge=beside, headers={"Duelcast-Timestamp": str(int(time.time()))})
    as_host = {"Authorization": f"Bearer {key}"}
    need(
        lambda: fleet.api("GET", f"battles/{battle}", edge=beside, headers=as_host)[0] == 200,
        "that edge takes her token",
    )

    dials = air.redialling(ingests, key)
    fed = wait(lambda: air.feeding(fleet, battle), 20, 0.25)
    if not fed:
        return False, (
            f"the host is off air after {len(dials)} dials with a valid token, "
            f"and /readyz of that machine's ingest node answers {ingests[0].admin('/readyz')[0]}"
        )

    fleet.insist("POST", f"battles/{battle}/take-down")
    need(lambda: not ingests[0].metric("ingest_senders_on_air"), "she is between two battles")
    before = len(dials)
    for edge in fleet.edges:
        edge.kill()
    dropped = wait(lambda: len(dials) > before, 9)
    return not dropped, f"she got on air, and {'is disconnected' if dropped else 'stays connected'} without edges"


main(case)
