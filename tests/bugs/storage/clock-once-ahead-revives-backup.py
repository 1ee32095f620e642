#!/usr/bin/env python3
"""As backup-of-abandoned-history.py, but the clocks were an hour ahead in the abandoned time, and the whole cell restarts with that backup."""
from abandoned import story
from rig import main

main(lambda fleet: story(fleet, ahead_s=3600, all_restart=True))
