#!/usr/bin/env python3
"""After a plain restart of a stage cell, `close` needs a tally. With CONTROL=1 only the tally is away."""

# KNOWN BUG: the close is answered 503
import time
from rig import CONTROL, main, wait


def case(fleet):
    fleet.plan(size=3)
    fleet.up()
    battle = fleet.battle()
    fleet.gifts(battle, 10)
    restarted = [] if CONTROL else fleet.stages
    for node in fleet.tallies + restarted:
        node.kill()
    for node in restarted:
        node.start()
    fleet.insist("GET", f"battles/{battle}")
    time.sleep(6)
    status = fleet.api("POST", f"battles/{battle}/close")[0]
    final = wait(lambda: fleet.api("GET", f"battles/{battle}")[1].get("outcome") == "exact", 2)
    return status == 200 and final, f"the close is answered {status}, and there is {'a' if final else 'no'} final"


main(case)
