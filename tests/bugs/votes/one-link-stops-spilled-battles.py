#!/usr/bin/env python3
"""Ten battles have spilled. The link between two machines is cut, while the others reach both. Viewers' votes then stall for as
long as it lasts. CONTROL=1 cuts the same link, but no battle spills. M=5 has five machines and cells of five."""

from rig import *

MACHINES = int(os.environ.get("M", 3))


def case(fleet):
    sizes = ["--cell-size", MACHINES, "--edges", 3, "--relays", 3, "--tally-cells", 3]
    fleet.plan(MACHINES, *sizes, tally_votes_per_s=1_000_000 if CONTROL else 300)
    fleet.up()
    battles = [fleet.battle(voting_s=25, result_s=60) for _ in range(10)]
    for battle in battles:
        send_all(fleet, "edge0", battle, fresh(1500), size=100)
    spills = sum(fleet.metric(name, "stage_spills_total") for name in fleet.names("stage"))
    if (spills == 0) != CONTROL:
        raise CannotRun(f"{spills} spills")
    edges = fleet.names("edge")
    viewers = [Viewer(fleet, battle, edges[n:] + edges[:n]) for battle in battles for n in (0, 2)]
    time.sleep(3)
    # A lane would go round a broken link to cell 2 through these two: see stage_members_for.
    pair = ["stage2", f"stage{3 % MACHINES}"]
    fleet.cut(*pair)
    apart = [fleet.node(name)["machine"] for name in pair]
    third = next(edge for edge in edges if fleet.node(edge)["machine"] not in apart)
    finals = [fleet.final(battle, 100, third) for battle in battles]
    time.sleep(3)
    votes = [vote for viewer in viewers for vote in viewer.votes]
    verdicts = tally_of([(vote["verdict"] or "unanswered",) for vote in votes])
    outcomes = tally_of([(final["outcome"],) for final in finals])
    missing = 1500 * len(battles) + len(votes) - sum(final["hosts"][0]["points"] for final in finals)
    return (
        set(outcomes) == {"exact"} and set(verdicts) <= {"counted", "already_counted"},
        f"after {spills:.0f} spills the finals are {outcomes}, up to {max(map(lateness, finals)):.1f} s late, and lack {missing} "
        f"timely votes: {verdicts}; {sum(viewer.stopped_segments() for viewer in viewers)} segments had a stopped clock",
    )


main(case)
