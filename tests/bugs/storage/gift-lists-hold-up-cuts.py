#!/usr/bin/env python3
"""The story of gift_lists.py must cost no viewer a picture. CONTROL=1 has free votes in place of the gifts."""
import os
import sys
from gift_lists import play

if bridged := play("bridged_share", gifts=os.environ.get("CONTROL") != "1"):
    print(f"bridges were sent, though nothing had failed: {bridged:.1%} of the segments")
    sys.exit(1)
print("no bridge was sent")
