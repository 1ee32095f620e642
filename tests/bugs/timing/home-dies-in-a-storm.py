#!/usr/bin/env python3
"""A battle's machine dies with phones in three regions. Under 1% of the affected taps may be refused."""
# KNOWN BUG: were never shown
from scenario import play


def hit_taps_are_shown(report):
    wait = report["fault_hit_tap_to_display_p99_s"]
    if wait is None:
        return False, "over 1% of the taps that the fault hit were never shown"
    return True, f"99% of the taps that the fault hit were shown within {wait} s"


play("0.000025", hit_taps_are_shown)
