#!/usr/bin/env python3
"""A stage is restored from the middle of a timed battle, long after its close and while its tally is away. CONTROL=1 only restarts it."""
import shutil, time
from rig import CONTROL, main, need, sh


def case(fleet):
    fleet.plan(size=1)
    fleet.up()
    (stage,), (tally,) = fleet.stages, fleet.tallies
    battle = fleet.battle(voting_s=60)
    time.sleep(2)
    stage.stop()
    sh("cp", "-a", stage.folder, f"{stage.data}.backup")
    stage.start()
    fleet.settle()
    fleet.gifts(battle, 10)
    first = fleet.final(battle, "close")
    for node in tally, stage:
        node.stop()
    if not CONTROL:
        shutil.rmtree(stage.folder)
        sh("cp", "-a", f"{stage.data}.backup", stage.folder)
    stage.skip_time(600)
    stage.start()
    need(lambda: fleet.insist("GET", f"battles/{battle}")["phase"] != "voting", "the battle closes by itself")
    tally.start()
    second = fleet.final(battle, "close")
    told = [f"{final['outcome']} with {final['hosts'][0].get('points')} points" for final in (first, second)]
    return told[0] == told[1], f"{told[0]} comes back as {told[1]}"


main(case)
