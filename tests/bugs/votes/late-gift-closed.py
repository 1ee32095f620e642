#!/usr/bin/env python3
"""A gift has the ID of a free vote. It counts beside that, and a late one is `closed` only if the final lacks it."""

from rig import CONTROL, main, need
from voters import start


def case(fleet):
    # With CONTROL the gifts have IDs of their own.
    fleet.plan_on(1, "--cell-size", 1, keep_vote_ids_s=2)
    start(fleet)
    battle, votes = fleet.battle(voting_s=600, result_s=10), [
        {"id": digits * 16, "host": "a"} for digits in ("12", "34")
    ]
    timely, late = [{**vote, "id": vote["id"][::-1] if CONTROL else vote["id"], "points": 100} for vote in votes]

    def send(vote):
        return fleet.insist("POST", f"battles/{battle}/votes", vote)["verdict"]

    for vote in [*votes, timely]:
        send(vote)
    points = fleet.final(battle, "close")["hosts"][0]["points"]
    need(lambda: fleet.tallies[0].metric("tally_vote_ids") == 0, "the IDs expire", 20)
    verdicts = [send(timely), send(late)]
    return (
        points == 102 and verdicts == ["already_counted", "closed"],
        f"two free votes and a gift of 100 gave {points} points. That gift and a late one are answered {verdicts}",
    )


main(case)
