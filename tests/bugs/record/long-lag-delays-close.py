#!/usr/bin/env python3
"""Every packet between nodes is 220 ms late for 8 s, across the zeros and closes of four battles.

Nobody votes, since a vote would wait over a second, which earns the close more time. CONTROL=1 has no lag.
"""
# KNOWN BUG: the latest close came .* over its limit
from lagged import play

play(votes_per_s=0, ends_at_s=[12, 13, 14, 15], at_s=7.2, for_s=8, delay_ms=220)
