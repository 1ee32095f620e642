#!/usr/bin/env python3
"""The story of gift_lists.py must not delay the answers to votes. CONTROL=1: no battle ends."""
# KNOWN BUG: votes were answered late
import os
import sys
from gift_lists import play

waited = play("vote_ack_p99_s", gifts=True, ends=os.environ.get("CONTROL") != "1")
if waited is None or waited > 0.25:
    print(f"votes were answered late: after {waited} s at p99, and the limit is 0.25 s")
    sys.exit(1)
print(f"votes were answered after {waited} s at p99")
