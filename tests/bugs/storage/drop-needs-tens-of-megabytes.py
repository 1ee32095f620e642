#!/usr/bin/env python3
"""The stage's disks are nearly full of results with gifts, and `keep_results_days` is lowered. Does the store give space back?"""
import glob, os
from rig import CONTROL, main, say, sh, wait

FREE = int(os.environ.get("FREE_MB", 100 if CONTROL else 20))


def case(fleet):
    fleet.plan(size=3, cut_window_s=3, keep_vote_ids_s=1)
    for node in fleet.stages:
        node.own_disk(256)
    fleet.up()
    for _ in range(8):
        battle = fleet.battle()
        fleet.gifts(battle, 400_000)
        fleet.final(battle)
    fleet.await_retired(90)
    for node in fleet.stages:  # Two days pass.
        node.stop()
        node.wrong_clock(2 * 86400)
        node.start()
        fleet.settle()
    for node in fleet.stages:
        sh(
            "sh",
            "-c",
            f"cd {node.data}; cat /dev/zero > filler; sync -f .; cat /dev/zero >> filler; truncate -s -{FREE}M filler",
        )
    fleet.settle()
    member = fleet.stages[0]
    size = lambda: sum(os.path.getsize(name) for name in glob.glob(f"{member.folder}/results/*")) >> 20
    before = size()
    fleet.set(keep_results_days=1)
    shrunk = wait(lambda: size() < before / 2, 40)
    say("the member's last log line:", member.said().splitlines()[-1].split(": ", 1)[-1])
    return (
        shrunk,
        f"with {FREE} MiB free and every result due, the store went from {before} to {size()} MiB, and `status` exits {fleet.status().returncode}",
    )


main(case)
