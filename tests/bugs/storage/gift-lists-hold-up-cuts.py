#!/usr/bin/env python3
"""The story of gift_lists.py must cost no viewer a picture. CONTROL=1 has free votes in place of the gifts."""
from gift_lists import report
from rig import CONTROL, play


def story(folder):
    bridged = report(folder, gifts=not CONTROL)["bridged_share"]
    return bridged == 0, f"nothing failed, and bridges were {bridged:.1%} of the segments"


play(story)
