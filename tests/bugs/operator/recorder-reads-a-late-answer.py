#!/usr/bin/env python3
"""A recorder is paused while it waits for a short battle's first picture. That battle ends meanwhile, and the next one's first pictures
can still be had. CONTROL=1: it ends after the pause."""
import signal, time
from recording import check_hand_over, end, start_recorder
from rig import CONTROL, main

LOBBY = {"media": {"codec": "h264", "fps": 4, "segment_ms": 500}, "start": "manual", "result_s": 0}


def case(fleet):
    fleet.plan_on(1, *"--cell-size 1 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 1".split())
    fleet.up()
    first, last, short = fleet.battle(**LOBBY), fleet.battle(**LOBBY), fleet.insist("POST", "battle-ids")["id"]
    recorder = start_recorder(fleet, first)
    end(fleet, first, next=short)
    fleet.insist("PUT", f"battles/{short}", fleet.BATTLE | LOBBY)
    recorder.stdout.readline()
    time.sleep(0.003)
    recorder.send_signal(signal.SIGSTOP)
    return check_hand_over(fleet, recorder, short, last, not CONTROL)


main(case)
