#!/usr/bin/env python3
"""A recording follows a battle to one on a stage whose clock is behind, and the edge hangs meanwhile. The recording must have
the second one's start, or name what it has left out. CONTROL=1: that clock is right."""
import re, signal, subprocess, time
from rig import CONTROL, main


def case(fleet):
    fleet.plan_on(2, *"--cell-size 1 --stage-cells 2 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 1".split())
    fleet.stages[1].wrong_clock(0 if CONTROL else -60)
    fleet.up()
    by_cell = {}
    while len(by_cell) < 2:
        id = fleet.battle(media={"codec": "h264", "fps": 4}, start="manual", result_s=1)
        by_cell[id[:8]] = id
    second, first = sorted(by_cell.values(), key=lambda id: fleet.insist("GET", f"battles/{id}")["created_ms"])
    words = ["record", "--fleet", fleet.file, first, f"{fleet.folder}/a.mp4", "--layout", "grid.portrait0"]
    recorder = subprocess.Popen([fleet.program, *words], stdout=subprocess.PIPE, text=True)
    recorder.stdout.readline()
    time.sleep(2)
    fleet.insist("POST", f"battles/{first}/end", {"next": second})
    fleet.edges[0].process.send_signal(signal.SIGSTOP)
    time.sleep(9)
    fleet.edges[0].process.send_signal(signal.SIGCONT)
    said = recorder.stdout.readline()
    time.sleep(1)
    fleet.final(second)
    said += recorder.stdout.read()
    return "left out" in said or float(re.search(r"Wrote (\S+) s", said)[1]) > 11, f"it says {said.splitlines()}"


main(case)
