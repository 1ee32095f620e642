#!/usr/bin/env python3
"""A decoder hangs at a mixer of two battles. Only one may lose its pictures, and both must have them once the decoder
goes on. CONTROL=1 has no fault."""
from hung_decoder import hang, pictures_within
from rig import main, wait


def case(fleet):
    viewers, counts = hang(fleet, with_parent=True)
    if max(counts) < 8:
        return False, f"in the hang, the battles got {counts} of 16 pictures"
    if not wait(lambda: min(pictures_within(1, viewers)) >= 2, 10):
        return False, "a battle has no pictures after the hang"
    return True, f"in the hang, the battles got {counts} of 16 pictures"


main(case)
