#!/usr/bin/env python3
"""One edge is slow while the others have room. Under 1% of the affected taps may be refused."""
# KNOWN BUG: were never shown
from scenario import hit_taps_are_shown, play

play(0.002, hit_taps_are_shown)
