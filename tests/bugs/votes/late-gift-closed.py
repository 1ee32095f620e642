#!/usr/bin/env python3
"""A gift has the ID of a free vote. It counts beside that, and a late one is `closed` only if the final lacks it."""

from rig import *


def case(fleet):
    # With CONTROL the gifts have IDs of their own.
    fleet.plan(1, "--cell-size", 1, keep_vote_ids_s=2)
    fleet.up()
    battle, votes = fleet.battle(), [{"id": digits * 16, "host": "a"} for digits in ("12", "34")]
    timely, late = [{**vote, "id": vote["id"][::-1] if CONTROL else vote["id"], "points": 100} for vote in votes]

    def send(vote):
        return fleet.insist("POST", f"battles/{battle}/votes", vote)["verdict"]

    for vote in [*votes, timely]:
        send(vote)
    fleet.insist("POST", f"battles/{battle}/close")
    points = fleet.final(battle)["hosts"][0]["points"]
    need(lambda: fleet.metric("tally0", "tally_vote_ids") == 0, "the IDs did not expire")
    verdicts = [send(timely), send(late)]
    return (
        points == 102 and verdicts == ["already_counted", "closed"],
        f"two free votes and a gift of 100 gave {points} points. That gift and a late one are answered {verdicts}",
    )


main(case)
