#!/usr/bin/env python3
"""All machines are restored from an earlier backup. Later one is restored from a later backup, which dates from before that. CONTROL=1 uses the earlier one again."""
from abandoned import restore_one, story
from rig import main

main(lambda fleet: story(fleet, restore_one))
