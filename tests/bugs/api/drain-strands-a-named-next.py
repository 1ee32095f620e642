#!/usr/bin/env python3
"""A battle ends with a `next` that is yet to be created, and the cell of that ID is drained. The audience must still be led on,
under that ID or another. CONTROL=1 drains nothing."""
from rig import CONTROL, main, need


def case(fleet):
    fleet.plan_on(
        2, "--cell-size", 1, "--stage-cells", 2, "--shards", 1, "--lanes", 1, "--edges", 1, "--relays", 1, "--mixers", 1
    )
    fleet.up()
    spec = {"hosts": [{"id": "a"}, {"id": "b"}], "result_s": 1}
    battle = fleet.battle(**spec)
    stage = need(lambda: [node for node in fleet.stages if node.metric("stage_battles")], "a stage has it")[0]
    # An ID begins with its cell's epoch.
    following = need(
        lambda: (made := fleet.insist("POST", "battle-ids")["id"])[:8] == battle[:8] and made, "an ID is of its cell"
    )
    fleet.insist("PUT", f"battles/{battle}/next", {"next": following})
    if not CONTROL:
        fleet.edit("--drain", f"cell:{stage.entry['cell']}")
    fleet.final(battle, "close")
    need(lambda: fleet.insist("GET", f"battles/{battle}")["phase"] == "ended", "the battle ends")
    created = fleet.lasting("PUT", f"battles/{following}", spec, 5)[1].get("error")
    if not created:
        return True, "the named battle was created"
    tag = fleet.send("GET", f"battles/{battle}")[2]["ETag"]
    renamed = fleet.api("PUT", f"battles/{battle}/next", {"next": fleet.battle()}, headers={"If-Match": tag})[1].get(
        "error"
    )
    return not renamed, f"its creation gets {created}, and naming another gets {renamed}"


main(case)
