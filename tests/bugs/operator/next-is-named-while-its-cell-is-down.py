#!/usr/bin/env python3
"""A battle ends with a `next` whose cell is down, and comes back draining. CONTROL=1 drains nothing."""
from rig import CONTROL, main, need


def case(fleet):
    fleet.plan(size=1)
    fleet.edit("--machines", "m2=127.0.1.2", "--stage-cells", 2, "--cell-size", 1, "--shards", 1)
    fleet.up()
    battle = fleet.battle()
    other = next(node for node in fleet.stages if not node.metric("stage_battles"))
    fleet.edit("--drain", next(node.entry["cell"] for node in fleet.stages if node != other))
    # An ID begins with its cell's epoch.
    following = need(lambda: (made := fleet.insist("POST", "battle-ids")["id"])[:8] != battle[:8] and made, "it mints")
    other.kill()
    fleet.insist("POST", f"battles/{battle}/end", {"next": following})
    if not CONTROL:
        fleet.edit("--drain", other.entry["cell"])
    other.start()
    status, reply = fleet.lasting("PUT", f"battles/{following}", fleet.BATTLE)
    return status == 200, f"its creation gets {status} {reply.get('message', '')}"


main(case)
