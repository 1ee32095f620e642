#!/usr/bin/env python3
"""Two machines are parted, which lead a shard and a lane each. Votes go round that, and so must the gift list."""
import json
import time
from rig import CONTROL, CannotRun, drop, main, need, nft, say, wait


def leadership(members):
    """Each member's terms as a leader, if each leads one log."""
    logs = {node.name: json.loads(node.admin("/status")[1]).get("logs", []) for node in members}
    led = [[(n, log["term"]) for n, log in enumerate(own) if log["leader"] == name] for name, own in logs.items()]
    return all(len(terms) == 1 for terms in led) and led


def case(fleet):
    fleet.plan(size=5, shards=5, lanes=5)
    fleet.up()
    members = fleet.stages + fleet.tallies
    a, b = [node.entry["address"] for node in fleet.stages if node.entry["address"] != fleet.edge()[0]][:2]
    # A round can fail whoever leads. It passes only if no leader has moved away from the cut meanwhile.
    for _ in range(5):
        before = need(lambda: leadership(members), "each member leads one log", 90)
        minted = fleet.insist("POST", "battle-ids")["id"]
        battles = [f"{minted[:12]}{shard:02x}{minted[14:]}" for shard in range(5)]
        for battle in battles:
            fleet.insist("PUT", f"battles/{battle}", fleet.BATTLE)
        drop(*[] if CONTROL else [f"ip saddr {a} ip daddr {b}", f"ip saddr {b} ip daddr {a}"])
        time.sleep(3)
        for battle in battles:
            fleet.gifts(battle, 100)
            fleet.final(battle)
        listed = lambda: sum(fleet.api("GET", f"battles/{battle}/gifts")[0] == 200 for battle in battles)
        held = wait(lambda: listed() == len(battles), 40, 0.5)
        if not held or leadership(members) == before:
            return held, f"{listed()} of {len(battles)} gift lists can be read"
        say("a leader has moved")
        nft("delete table ip faults")
    raise CannotRun("the leaders never stayed in place")


main(case)
