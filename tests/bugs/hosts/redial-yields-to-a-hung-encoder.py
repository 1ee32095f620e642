#!/usr/bin/env python3
"""A host moves to a second encoder at another node. It hangs just as she goes back to the first, which should get on air. It is
a race with the node's beat of a second, so four hosts do that a quarter second apart. CONTROL=1: the second ones are killed."""
# KNOWN BUG: are off the air
import signal
import time
import air
from rig import CONTROL, main, need, wait

HOSTS = ["a", "b", "c", "d"]


def case(fleet):
    here, there = air.start(fleet, ingests=2)
    battle = air.battle(fleet, hosts=[{"id": host} for host in HOSTS])
    keys = [fleet.token("host", "--battle", battle, "--host", host) for host in HOSTS]

    def dial(node, key):
        return air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, key)}")

    def off_air_at(node):
        return len(HOSTS) - node.metric("ingest_senders_on_air")

    for node in (here, there):
        encoders = [dial(node, key) for key in keys]
        need(lambda: not off_air_at(node), f"all are on air at {node.name}")
    time.sleep(2)
    for second, key in zip(encoders, keys):
        dial(here, key)
        time.sleep(0.25)
        second.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    back = wait(lambda: not off_air_at(here), 7)
    return back, f"{off_air_at(here):.0f} of the first encoders are off the air"


main(case)
