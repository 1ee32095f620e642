#!/usr/bin/env python3
"""One member is stopped cleanly, as for a backup. Meanwhile another dies, and the first is started again. CONTROL=1 has the death first."""
import time

from rig import CONTROL, main, wait


def case(fleet):
    fleet.plan(size=3)
    fleet.up()
    battle = fleet.battle()
    fleet.gifts(battle, 1)
    cells = (fleet.stages, fleet.tallies)
    steps = [lambda cell: cell[0].stop(), lambda cell: cell[2].kill()]
    for step in reversed(steps) if CONTROL else steps:
        for cell in cells:
            step(cell)
        time.sleep(3)
    for cell in cells:
        cell[0].start()
    ready = wait(lambda: all(node.ready() for cell in cells for node in cell[:2]), 30)
    waits = [line for line in fleet.status().stdout.splitlines() if "WAITS" in line]
    return (
        ready,
        f"two of three members run and neither has crashed; a read gives {fleet.api('GET', f'battles/{battle}')[0]}; {waits}",
    )


main(case)
