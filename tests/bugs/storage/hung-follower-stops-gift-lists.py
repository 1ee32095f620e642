#!/usr/bin/env python3
"""One stage member of five has a hung disk. It is drained and leads nothing. The others must still store and list gifts."""
from rig import CONTROL, main, need, sh, wait


def case(fleet):
    fleet.plan(size=5, shards=5, lanes=5)
    serving = {node.entry["machine"] for node in fleet.nodes.values() if "cell" not in node.entry}
    sick = next(node for node in fleet.stages if node.entry["machine"] not in serving)
    sick.own_disk(512)
    fleet.up()
    fleet.edit("--drain", sick.entry["machine"])
    need(lambda: sick.metric("log_leading") == 0, "the member leads no shard")

    def play(gifts):
        battle = fleet.battle()
        fleet.gifts(battle, gifts)
        fleet.final(battle)
        return battle

    if not CONTROL:
        sh("fsfreeze", "-f", sick.data)
    try:
        battles = [play(gifts) for gifts in [10, *[250_000] * 10, 10]]
        listed = lambda: sum(fleet.api("GET", f"battles/{battle}/gifts?limit=10")[0] == 200 for battle in battles)
        held = wait(lambda: listed() == len(battles), 30, 0.5)
        return held, f"{listed()} of {len(battles)} gift lists can be read"
    finally:
        sh("fsfreeze", "-u", sick.data, check=False)


main(case)
