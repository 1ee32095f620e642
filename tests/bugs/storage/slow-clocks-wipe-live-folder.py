#!/usr/bin/env python3
"""Two stage members of three get backups of an abandoned time, and all three clocks are 10 minutes behind. CONTROL=1 leaves the clocks right."""
from abandoned import choose, restore, story
from rig import CONTROL, main


def last_restore(fleet):
    *restored, live = fleet.stages
    for node in fleet.stages:
        node.wrong_clock(0 if CONTROL else -600)
    restore(restored, "late", fleet.stages)
    choose(fleet, live, restored)


main(lambda fleet: story(fleet, last_restore, ahead_s=0))
