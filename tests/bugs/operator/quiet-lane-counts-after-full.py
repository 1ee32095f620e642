#!/usr/bin/env python3
"""A tally cell has no room left, so another is added. A battle fills its share of that one, spills to the first, and is capped. No fault.

CONTROL=1: the first cell is drained, so the battle is capped without a spill.
"""
import itertools, time
from rig import CONTROL, MachineFleet, main, say


def fill(fleet, battle):
    verdicts = []
    while verdicts.count("full") < 15:
        verdicts.append(fleet.gift(battle))
    return verdicts


def case(fleet):
    fleet.plan(3, 3, logs=6)
    fleet.set(tally_vote_ids=200)
    fleet.up()
    while "counted" in fill(fleet, fleet.battle()):
        pass
    for cell in (3, 4, 5):
        fleet.edit("--tally-cells", cell - 1, "--cell-size", 3, "--lanes", 6)
        # Only so that the battle starts in the new cell.
        others = ",".join(map(str, range(2, cell)))
        fleet.edit("--drain", others)
        fleet.tell()
        fleet.found()
        time.sleep(1)
        battles = [fleet.battle() for _ in range(5)]
        fleet.edit("--undrain", others)
        if not CONTROL:
            fleet.tell()
            fleet.settle()
        for battle in battles:
            verdicts = fill(fleet, battle)
            runs = [(verdict, len(list(run))) for verdict, run in itertools.groupby(verdicts)]
            say(runs)
            if "counted" in verdicts[verdicts.index("full") :]:
                return False, f"new gifts, each sent after the answer to the last, got {runs}"
    return True, "no capped battle counted a gift after `full`"


main(case, MachineFleet)
