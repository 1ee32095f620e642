#!/usr/bin/env python3
"""Every packet between nodes is 150 ms late for 2 s, in the grace of a battle. None is lost. CONTROL=1 has no lag."""
from lagged import play

play(votes_per_s=200, ends_at_s=[12], at_s=9.5, for_s=2, delay_ms=150)
