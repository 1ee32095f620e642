#!/usr/bin/env python3
"""Ten battles have spilled. The link between two machines is cut, while the others reach both. Viewers' votes then stall for as
long as it lasts. CONTROL=1 cuts the same link, but no battle spills. M=5 has five machines and cells of five."""

import os, time
from rig import CONTROL, Bulk, CannotRun, Viewer, fresh, lateness, main
from voters import count, cut, start

MACHINES = int(os.environ.get("M", 3))


def send_all(fleet, battle, votes):
    """In batches of 100, one at a time, and each vote until it has a verdict."""
    bulk, end = Bulk(fleet, timeout=3), time.monotonic() + 40
    for first in range(0, len(votes), 100):
        batch = votes[first : first + 100]
        while batch := [vote for vote, verdict in zip(batch, bulk.cast(battle, batch)) if verdict == "retry"]:
            if time.monotonic() > end:
                raise CannotRun("the votes got no verdicts")
            time.sleep(0.1)
    bulk.close()


def case(fleet):
    sizes = ["--cell-size", MACHINES, "--edges", 3, "--relays", 3, "--tally-cells", 3]
    fleet.plan_on(MACHINES, *sizes, tally_votes_per_s=1_000_000 if CONTROL else 300)
    start(fleet)
    battles = [fleet.battle(voting_s=25, result_s=60) for _ in range(10)]
    for battle in battles:
        send_all(fleet, battle, fresh(1500))
    spills = sum(node.metric("stage_spills_total") for node in fleet.stages)
    if (spills == 0) != CONTROL:
        raise CannotRun(f"{spills} spills")
    edges = [edge.door for edge in fleet.edges]
    viewers = [
        Viewer(fleet.token("viewer", "--battle", battle), battle, edges[n:] + edges[:n])
        for battle in battles
        for n in (0, 2)
    ]
    time.sleep(3)
    # A lane would go round a broken link to cell 2 through these two: see stage_members_for.
    pair = [fleet.nodes["stage2"], fleet.nodes[f"stage{3 % MACHINES}"]]
    cut(*pair)
    apart = [node.entry["machine"] for node in pair]
    third = next(n for n, edge in enumerate(fleet.edges) if edge.entry["machine"] not in apart)
    finals = [fleet.await_final(battle, 100, third) for battle in battles]
    time.sleep(3)
    votes = [vote for viewer in viewers for vote in viewer.votes]
    verdicts = count(vote["verdict"] for vote in votes)
    outcomes = count(final["outcome"] for final in finals)
    missing = 1500 * len(battles) + len(votes) - sum(final["hosts"][0]["points"] for final in finals)
    return (
        set(outcomes) == {"exact"} and set(verdicts) <= {"counted", "already_counted"},
        f"after {spills:.0f} spills the finals are {outcomes}, up to {max(map(lateness, finals)):.1f} s late, and lack {missing} "
        f"timely votes: {verdicts}; {sum(viewer.stopped_segments() for viewer in viewers)} segments had a stopped clock",
    )


main(case)
