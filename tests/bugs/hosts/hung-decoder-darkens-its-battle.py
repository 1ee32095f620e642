#!/usr/bin/env python3
"""A host's decoder hangs. That may cost her tile, but not her battle's picture. CONTROL=1 has no fault."""
from hung_decoder import hang
from rig import main


def case(fleet):
    _, counts = hang(fleet)
    return min(counts) >= 8, f"in the hang, the battles got {sorted(counts)} of 16 pictures"


main(case)
