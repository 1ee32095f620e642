"""A cell goes back to an early backup, and then one member to a backup of the time that was given up."""
import collections, os, shutil, time
from rig import CONTROL, sh


def story(fleet, ahead_s=0, all_restart=False):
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

    def restore(nodes, name, restarted=()):
        for node in restarted:
            node.stop()
        for node in nodes:
            node.stop()
            shutil.rmtree(node.folder)
            sh("cp", "-a", f"{node.data}.{name}", node.folder)
        for node in restarted or nodes:
            node.start()
        fleet.settle()

    back_up(members, "early")
    if ahead_s:
        for node in members:
            fleet.wrong_clock(node, ahead_s)
        restore([], "", members)
    play(int(os.environ.get("BEFORE", 6)))
    back_up(fleet.stages, "late")
    for node in members:
        node.env = {}
    restore(members, "early")
    ended = play(int(os.environ.get("AFTER", 3)))
    voting = fleet.battle()
    fleet.gifts(voting, 1)
    restore([fleet.stages[int(os.environ.get("ONE", 1))]], "early" if CONTROL else "late", fleet.stages * all_restart)
    time.sleep(5)
    final = fleet.final(voting)
    seen = collections.Counter(
        (fleet.api("GET", f"battles/{b}")[0], fleet.api("GET", f"battles/{b}/gifts")[0]) for b in ended
    )
    return (
        final["outcome"] == "exact" and set(seen) == {(200, 200)},
        f"the running battle ends {final['outcome']}, ended ones and their lists give {dict(seen)}, and status exits {fleet.status()[0]}",
    )
