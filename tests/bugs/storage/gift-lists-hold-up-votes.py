#!/usr/bin/env python3
"""The story of gift_lists.py must not delay the answers to votes. CONTROL=1: no battle ends."""
# KNOWN BUG: votes were answered late
from gift_lists import report
from rig import CONTROL, play


def story(folder):
    waited = report(folder, gifts=True, ends=not CONTROL)["vote_ack_p99_s"]
    if waited is None or waited > 0.25:
        return False, f"votes were answered late: after {waited} s at p99, and the limit is 0.25 s"
    return True, f"votes were answered after {waited} s at p99"


play(story)
