#!/usr/bin/env python3
"""A tally cell is exchanged for a new one, and removed once it is idle by the rule in operations.md."""
import time
from rig import CONTROL, MachineFleet, main, need, points, say


def case(fleet):
    machines = fleet.plan(3, 3)
    fleet.up()
    fleet.edit("--drain", 2, "--tally-cells", 1, "--cell-size", 3)
    fleet.tell()
    time.sleep(2)
    # After the drain, and before the new cell is founded. A short outage of the other cells would do as well.
    battle = None if CONTROL else fleet.insist("POST", "battle-ids")["id"]
    spec = {"hosts": [{"id": "a"}, {"id": "b"}], "voting_s": 600}
    if battle and fleet.lasting("PUT", f"battles/{battle}", spec, 3)[0] != 200:
        say("the create is refused for now")
        battle = None
    fleet.found(3)
    time.sleep(1)
    battle = battle or fleet.battle()

    need(lambda: not any(m.metric("tally", "tally_vote_ids") for m in machines), "the cell to be idle")
    say("duelcast_tally_vote_ids is 0, and no battle is from before the drain")
    fleet.edit("--remove", 2)
    fleet.tell()
    time.sleep(2)
    fleet.settle()
    verdict = fleet.gift(battle, 500, seconds=15)
    stopped = fleet.insist("GET", f"battles/{battle}")["clock_stopped"]
    final = fleet.final(battle, "close")
    return verdict == "counted", (
        f"a gift that is resent for 15 s gets {verdict}; clock_stopped is {stopped}; status exits {fleet.status().returncode}; "
        f"after `close` the final is {final['outcome']} {points(final)}"
    )


main(case, MachineFleet)
