#!/usr/bin/env python3
"""Hosts dial by RTMP while the stage's disk takes over a second for each sync, and then the disk recovers. Each has only
ever had one connection, so none may be ended for a newer one. CONTROL=1 leaves the disk fast."""
import os
import time
import air
from rig import CONTROL, main, sh, wait


def case(fleet):
    (node,) = air.start(fleet)
    stage, library, delay = fleet.stages[0], f"{fleet.folder}/slow.so", f"{fleet.folder}/delay"
    sh("cc", "-shared", "-fPIC", "-o", library, f"{os.path.dirname(__file__)}/slow_sync.c")
    stage.stop()
    stage.env = {"LD_PRELOAD": library, "SLOW_SYNC": delay}
    stage.start()
    fleet.settle()
    for sync_ms in (1000, 1300, 1150, 1450):
        room = f"room-{sync_ms}"
        battle = air.battle(fleet, hosts=[{"id": "ana", "room": room}, {"id": "bo"}])
        key = fleet.token("host", "--room", room, "--host", "ana")
        sh("truncate", "-s", 0 if CONTROL else 1000 * sync_ms, delay)
        time.sleep(1)
        encoder = air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, key)}")
        time.sleep(7)
        os.remove(delay)
        fed = wait(lambda: f"on air in {battle}" in node.said() and air.feeding(fleet, battle), 20, 0.25)
        if "taken over" in node.said() or not fed:
            return (
                False,
                f"with syncs of {sync_ms} ms she is off air, and the node says: {node.said().splitlines()[-1]}",
            )
        encoder.kill()
    return True, "no connection was displaced"


main(case)
