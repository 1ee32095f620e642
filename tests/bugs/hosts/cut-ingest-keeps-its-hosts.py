#!/usr/bin/env python3
"""A host sends RTMP through a balancer that asks /readyz, and her encoder dials again when it is disconnected.
Her ingest node loses its way to the stage. The other ingest node is sound, so she must be back on air soon.
CONTROL=1 kills her node instead."""
import air
from rig import CONTROL, drop, main, need, wait


def case(fleet):
    first, second = air.start(fleet, ingests=2, machines=3)
    battle = air.battle(fleet)
    stage = fleet.stages[0].entry
    if first.entry["address"] == stage["address"]:
        first, second = second, first
    dials = air.redialling([first, second], fleet.token("host", "--room", "room-1", "--host", "ana"))
    need(lambda: air.feeding(fleet, battle), "the host is on air")
    if CONTROL:
        first.kill()
    else:
        here, there = first.entry["address"], stage["address"]
        drop(
            f"ip saddr {here} ip daddr {there} tcp dport {stage['link_port']}",
            f"ip saddr {there} ip daddr {here} tcp dport {first.entry['link_port']}",
        )
    back = wait(lambda: second.metric("ingest_senders_on_air") and air.feeding(fleet, battle), 20, 0.25)
    return back, (
        f"the host is {'on air again' if back else 'still off air after 20 s'}: she has dialled {dials}, "
        f"and /readyz of her first node answers {first.admin('/readyz')[0]}"
    )


main(case)
