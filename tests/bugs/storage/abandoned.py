"""A cell goes back to an early backup, and then some members to a backup of the time that was given up."""
import collections, os, shutil, time
from rig import CONTROL, need, sh


def play(fleet, count):
    battles = [fleet.battle() for _ in range(count)]
    for battle in battles:
        fleet.gifts(battle, 1)
    time.sleep(1)
    for battle in battles:
        fleet.final(battle)
    fleet.await_retired()
    return battles


def back_up(fleet, nodes, name):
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


def choose(fleet, latest, unwanted):
    """Follows the runbook if the cell waits and names the latest folder."""
    named = f"the folder of {latest.name} is of another history"
    need(
        lambda: (status := fleet.status()).returncode == 0 or named in status.stdout,
        "the cell is ready, or says why not",
    )
    if named in fleet.status().stdout:
        for node in unwanted:
            node.stop()
        for node in unwanted:
            node.new_disk()


def story(fleet, last_restore, ahead_s=None):
    """With `ahead_s`, the abandoned time begins with a restart of all, on clocks that are ahead by so much."""
    fleet.plan(size=3, cut_window_s=3, keep_vote_ids_s=1)
    fleet.up()
    members = fleet.stages + fleet.tallies
    back_up(fleet, members, "early")
    if ahead_s is not None:
        for node in members:
            node.wrong_clock(ahead_s)
        restore([], "", members)
        fleet.settle()
    play(fleet, int(os.environ.get("BEFORE", 6)))
    back_up(fleet, fleet.stages, "late")
    for node in members:
        node.env = {}
    restore(members, "early")
    fleet.settle()
    ended = play(fleet, int(os.environ.get("AFTER", 3)))
    voting = fleet.battle()
    fleet.gifts(voting, 1)
    last_restore(fleet)
    fleet.settle()
    time.sleep(5)
    if (status := fleet.api("GET", f"battles/{voting}")[0]) == 404:
        return False, f"the running battle is answered {status}, and status exits {fleet.status().returncode}"
    final = fleet.final(voting)
    seen = collections.Counter(
        (fleet.api("GET", f"battles/{b}")[0], fleet.api("GET", f"battles/{b}/gifts")[0]) for b in ended
    )
    return (
        final["outcome"] == "exact" and set(seen) == {(200, 200)},
        f"the running battle ends {final['outcome']}, ended ones and their lists give {dict(seen)}, and status exits {fleet.status().returncode}",
    )


def restore_one(fleet, restarted=()):
    odd = fleet.stages[int(os.environ.get("ONE", 1))]
    restore([odd], "early" if CONTROL else "late", restarted)
    return odd
