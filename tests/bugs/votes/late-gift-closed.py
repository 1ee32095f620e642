#!/usr/bin/env python3
"""A late gift is answered `closed`, although its ID is in the final as a free vote."""
# KNOWN BUG: as a gift it is answered closed

from rig import *


def case(fleet):
    # With CONTROL the lanes still have the ID.
    fleet.plan(1, "--cell-size", 1, keep_vote_ids_s=120 if CONTROL else 2)
    fleet.up()
    battle, vote = fleet.battle(), {"id": "12" * 16, "host": "a"}
    fleet.insist("POST", f"battles/{battle}/votes", vote)
    fleet.insist("POST", f"battles/{battle}/close")
    points = fleet.final(battle)["hosts"][0]["points"]
    need(lambda: CONTROL or fleet.metric("tally0", "tally_vote_ids") == 0, "the ID did not expire")
    verdict = fleet.insist("POST", f"battles/{battle}/votes", {**vote, "points": 100})["verdict"]
    return (
        verdict not in ("closed", "expired"),
        f"the ID gave the final {points} point, and as a gift it is answered {verdict}",
    )


main(case)
