#!/usr/bin/env python3
"""An edge that is still asked about a battle when its result is dropped takes a new battle under that ID for the old one."""

import os
from rig import CONTROL, Bulk, main, need, wait


def case(fleet):
    fleet.plan(size=1, keep_results_days=1, keep_vote_ids_s=1, cut_window_s=3)
    fleet.up()
    battle = fleet.battle(result_s=0)
    fleet.final(battle)
    fleet.await_retired()

    def gift():
        return fleet.api("POST", f"battles/{battle}/votes", {"id": os.urandom(16).hex(), "host": "a", "points": 5})[1]

    def free_vote():
        return Bulk(fleet).cast(battle, [(os.urandom(16), 0, 0)])[0]

    # With CONTROL nobody asks the edge about the old battle.
    if not CONTROL:
        gift()
    stage = fleet.stages[0]
    stage.stop()
    stage.wrong_clock(2 * 86400)  # Two days pass.
    stage.start()
    need(lambda: fleet.api("GET", f"battles/{battle}")[0] == 404, "the result is dropped", 18)
    if not CONTROL:
        free_vote()
    fleet.insist("PUT", f"battles/{battle}", {**fleet.BATTLE, "reference": "second"})
    if (verdict := free_vote()) != "counted":
        return False, f"a free vote for the new battle got the verdict {verdict}"
    verdict = wait(lambda: (answer := gift().get("verdict", "retry")) != "retry" and answer, 30, 0.5)
    return verdict == "counted", f"the first lasting answer to a gift for the new battle was {verdict}"


main(case)
