#!/usr/bin/env python3
"""One member of each cell is dead, and the others are restarted in turn. CONTROL=1 leaves the restarts out."""
from rig import CONTROL, main, wait


def case(fleet):
    fleet.plan(size=3, shards=2, lanes=2)
    fleet.up()
    battle = fleet.battle()
    for cell in (fleet.stages, fleet.tallies):
        cell[2].kill()
    for node in fleet.stages[:2] + fleet.tallies[:2]:
        fleet.gifts(battle, 1)
        if not CONTROL:
            node.stop()
            node.start()
        if not wait(node.ready, 20):
            return False, f"{node.name} is not ready 20 s after its restart"
    final = fleet.final(battle)
    points = sum(host["points"] for host in final["hosts"])
    return (final["outcome"], points) == ("exact", 20), f"the battle ends {final['outcome']} with {points} of 20 points"


main(case)
