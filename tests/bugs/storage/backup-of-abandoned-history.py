#!/usr/bin/env python3
"""All machines are restored from an earlier backup. Later one is restored from a later backup, which dates from before that. CONTROL=1 uses the earlier one again."""
import collections, os, shutil, time
from rig import CONTROL, main, sh


def case(fleet):
    fleet.plan(size=3, cut_window_s=3, keep_vote_ids_s=1)
    fleet.up()
    members = fleet.stages + fleet.tallies

    def play(count):
        battles = [fleet.battle() for _ in range(count)]
        for battle in battles:
            fleet.gifts(battle, 1)
        time.sleep(1)
        for battle in battles:
            fleet.final(battle)
        fleet.await_retired()
        return battles

    def back_up(nodes, name):
        for node in nodes:
            node.stop()
            sh("cp", "-a", node.folder, f"{node.data}.{name}")
            node.start()
            fleet.settle()

    def restore(nodes, name):
        for node in nodes:
            node.stop()
            shutil.rmtree(node.folder)
            sh("cp", "-a", f"{node.data}.{name}", node.folder)
        for node in nodes:
            node.start()
        fleet.settle()

    back_up(members, "early")
    play(int(os.environ.get("BEFORE", 6)))
    back_up(fleet.stages, "late")
    restore(members, "early")
    ended = play(int(os.environ.get("AFTER", 3)))
    voting = fleet.battle()
    fleet.gifts(voting, 1)
    restore([fleet.stages[int(os.environ.get("ONE", 1))]], "early" if CONTROL else "late")
    time.sleep(5)
    final = fleet.final(voting)
    seen = collections.Counter(
        (fleet.api("GET", f"battles/{b}")[0], fleet.api("GET", f"battles/{b}/gifts")[0]) for b in ended
    )
    return (
        final["outcome"] == "exact" and set(seen) == {(200, 200)},
        f"the running battle ends {final['outcome']}, ended ones and their lists give {dict(seen)}, and status exits {fleet.status()[0]}",
    )


main(case)
