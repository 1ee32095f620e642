"""What the cases of this folder share."""

import time
from collections import Counter

from rig import drop


def start(fleet):
    fleet.up()
    time.sleep(3)  # until the preferred members lead


def cut(one, other):
    """Drops all packets between two nodes' addresses."""
    a, b = one.entry["address"], other.entry["address"]
    drop(f"ip saddr {a} ip daddr {b}", f"ip saddr {b} ip daddr {a}")


def count(words):
    return dict(Counter(word or "unanswered" for word in words))
