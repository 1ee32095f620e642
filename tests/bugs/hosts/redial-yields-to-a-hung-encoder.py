#!/usr/bin/env python3
"""A host is on air at one node. Her encoder hangs just as she starts another with the same token at a second node, which must
get on air. Four hosts do that a quarter second apart, to meet every part of a node's beat. CONTROL=1: the first ones are killed."""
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

    encoders = [dial(there, key) for key in keys]
    need(lambda: not off_air_at(there), "all are on air")
    time.sleep(2)
    for first, key in zip(encoders, keys):
        dial(here, key)
        time.sleep(0.25)
        first.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    back = wait(lambda: not off_air_at(here), 7)
    return back, f"{off_air_at(here):.0f} of the later encoders are off the air"


main(case)
