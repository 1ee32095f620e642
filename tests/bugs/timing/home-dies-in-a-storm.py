#!/usr/bin/env python3
"""A battle's machine dies with phones in three regions. Under 1% of the affected taps may be refused."""
# KNOWN BUG: were never shown
from scenario import hit_taps_are_shown, play

play("0.000025", hit_taps_are_shown)
