#!/usr/bin/env python3
"""As backup-of-abandoned-history.py, but the clocks were an hour ahead in the abandoned time, and the whole cell restarts with that backup."""
from abandoned import choose, restore_one, story
from rig import CONTROL, main


def last_restore(fleet):
    odd = restore_one(fleet, fleet.stages)
    if not CONTROL:
        choose(fleet, odd, [odd])


main(lambda fleet: story(fleet, last_restore, ahead_s=3600))
