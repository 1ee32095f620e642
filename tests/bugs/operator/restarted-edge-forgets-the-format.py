#!/usr/bin/env python3
"""An edge restarts, and a create reaches it before its links are up. CONTROL=1: it does not restart."""
import threading
from rig import CONTROL, drop, main, nft


def case(fleet):
    def create(battle):
        spec = fleet.BATTLE | {"media": {"codec": "h264"}}
        return fleet.insist("PUT", f"battles/{battle}", spec)["media"]["codec_version"]

    fleet.plan(1, edges=1)
    fleet.up()
    edge = fleet.edges[0]
    usual = create(fleet.insist("POST", "battle-ids")["id"])
    battle = fleet.insist("POST", "battle-ids")["id"]
    ports = ", ".join({node.entry["link_port"] for node in fleet.nodes.values()})
    drop(f"tcp dport {{ {ports} }} tcp flags syn")
    if not CONTROL:
        edge.stop()
        edge.start()
    threading.Timer(1.5, nft, ["delete table ip faults"]).start()
    version = create(battle)
    return version == usual, f"a new battle has codec_version {version}, where one before had {usual}"


main(case)
