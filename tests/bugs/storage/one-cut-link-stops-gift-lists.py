#!/usr/bin/env python3
"""Two machines are parted, which lead a shard and a lane each. Votes go round that, and so must the gift list."""
import time
from rig import CONTROL, drop, main, need, wait


def case(fleet):
    fleet.plan(size=5, shards=5, lanes=5)
    fleet.up()
    members = fleet.stages + fleet.tallies
    need(lambda: all(node.metric("log_leading") == 1 for node in members), "each member leads one log")
    minted = fleet.insist("POST", "battle-ids")["id"]
    battles = [f"{minted[:12]}{shard:02x}{minted[14:]}" for shard in range(5)]
    for battle in battles:
        fleet.insist("PUT", f"battles/{battle}", fleet.BATTLE)
    a, b = [node.entry["address"] for node in fleet.stages if node.entry["address"] != fleet.edge()[0]][:2]
    if not CONTROL:
        drop(f"ip saddr {a} ip daddr {b}", f"ip saddr {b} ip daddr {a}")
    time.sleep(3)
    for battle in battles:
        fleet.gifts(battle, 100)
        fleet.final(battle)
    listed = lambda: sum(fleet.api("GET", f"battles/{battle}/gifts")[0] == 200 for battle in battles)
    return wait(lambda: listed() == len(battles), 40, 0.5), f"{listed()} of {len(battles)} gift lists can be read"


main(case)
