#!/usr/bin/env python3
"""The data disks are read-only when the nodes start, and are then made writable. Does the cell catch up, and keep its results?"""
import os, time
from rig import CONTROL, main, say, sh

SIZE = int(os.environ.get("SIZE", 1))


def case(fleet):
    fleet.plan(size=SIZE, cut_window_s=3, keep_vote_ids_s=1)
    for node in fleet.stages:
        node.own_disk(128)
    fleet.up()
    old = fleet.battle()
    ids = fleet.gifts(old, 20000)
    fleet.final(old)
    fleet.await_retired()
    for node in fleet.stages:
        node.kill()
    for node in fleet.stages:
        if not CONTROL:
            sh("mount", "-o", "remount,ro", node.data)
        node.start()
        time.sleep(0.11)
    time.sleep(3)
    for node in fleet.stages:
        say(node.name, node.admin("/readyz"))
        sh("mount", "-o", "remount,rw", node.data)
    fleet.settle()
    new = fleet.battle()
    fleet.gifts(new, 10)
    fleet.final(new)
    time.sleep(25)
    reads = [
        fleet.api("GET", path) for path in (f"battles/{old}", f"battles/{old}/gifts/{ids[0]}", f"battles/{new}/gifts")
    ]
    aside = [node.name for node in fleet.stages if os.path.exists(node.store + ".damaged")]
    for node in fleet.stages:
        say(node.name, node.admin("/readyz")[1].strip().replace(fleet.folder, ""))
    code = fleet.status().returncode
    return code == 0 and not aside and all(status == 200 for status, _ in reads), (
        f"25 s after the disks became writable, `status` exits {code}; the old result, an old gift and the new gift list give "
        f"{[status for status, _ in reads]}; sound stores set aside: {aside or 'none'}"
    )


main(case)
