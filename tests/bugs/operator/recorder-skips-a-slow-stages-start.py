#!/usr/bin/env python3
"""A recorder is paused while its battle ends, a short one follows, and a third begins on a stage whose clock is behind. All their
pictures can still be had, so each should be in the file, and must at least be named as left out. CONTROL=1: that clock is right."""
# KNOWN BUG: are named as left out, which covers the rest
import signal
from recording import check_hand_over, end, start_recorder
from rig import CONTROL, main

LOBBY = {"media": {"codec": "h264", "fps": 4}, "start": "manual", "result_s": 0}


def case(fleet):
    fleet.plan_on(2, *"--cell-size 1 --stage-cells 2 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 1".split())
    fleet.stages[1].wrong_clock(0 if CONTROL else -60)
    fleet.up()
    by_cell = {}
    while len(by_cell) < 2:
        id = fleet.battle(**LOBBY)
        by_cell[id[:8]] = id
    last, first = sorted(by_cell.values(), key=lambda id: fleet.insist("GET", f"battles/{id}")["created_ms"])
    recorder = start_recorder(fleet, first)
    recorder.send_signal(signal.SIGSTOP)
    while (short := fleet.insist("POST", "battle-ids")["id"])[:8] != first[:8]:
        pass
    fleet.insist("PUT", f"battles/{short}", fleet.BATTLE | LOBBY)
    end(fleet, first, next=short)
    return check_hand_over(fleet, recorder, short, last, True, clocks_differ=not CONTROL)


main(case)
