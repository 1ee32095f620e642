#!/usr/bin/env python3
"""After a plain restart of a stage cell, `take-down` must not wait for a tally that is not back yet."""
import time
from rig import CONTROL, main, need


def case(fleet):
    fleet.plan(size=3)
    fleet.up()
    battle = fleet.battle()
    fleet.gifts(battle, 10)
    for node in fleet.tallies:
        node.kill()
    # With CONTROL only the tally is away.
    for node in [] if CONTROL else fleet.stages:
        node.kill()
    time.sleep(3)
    for node in [] if CONTROL else fleet.stages:
        node.start()
    first = fleet.insist("GET", f"battles/{battle}")["newest_index"]
    need(lambda: fleet.insist("GET", f"battles/{battle}")["newest_index"] > first, "the battle is on air again")
    first, began = fleet.insist("GET", f"battles/{battle}")["newest_index"], time.monotonic()
    status = fleet.api("POST", f"battles/{battle}/take-down")[0]
    cuts = fleet.insist("POST", f"battles/{battle}/take-down")["newest_index"] - first
    took = time.monotonic() - began
    return (
        took < 1,
        f"the take-down was first answered {status}, and took {took:.1f} s, in which {cuts} more segments were cut",
    )


main(case)
