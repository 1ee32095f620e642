#!/usr/bin/env python3
"""A recording has gone on in a second file, and the operator deletes the first to make room. The command must let go of it.
CONTROL=1: the file stays."""
import os, subprocess
from rig import CONTROL, main, need, sh, wait


def case(fleet):
    fleet.plan_on(1, *"--cell-size 1 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 1".split())
    fleet.up()
    second = fleet.battle(media={"codec": "h264", "fps": 8})
    first = fleet.battle(media={"codec": "h264", "fps": 4}, result_s=0, next=second)
    words = ["record", "--fleet", fleet.file, first, f"{fleet.folder}/a.mp4", "--layout", "grid.portrait0"]
    recorder = subprocess.Popen([fleet.program, *words], stdout=subprocess.PIPE)
    recorder.stdout.readline()
    fleet.insist("POST", f"battles/{first}/end")
    need(lambda: os.path.exists(f"{fleet.folder}/a.2.mp4"), "it has begun a second file")
    if not CONTROL:
        os.remove(f"{fleet.folder}/a.mp4")
    freed = wait(lambda: "a.mp4 (deleted)" not in sh("ls", "-l", f"/proc/{recorder.pid}/fd", check=False).stdout, 2)
    return freed, f"the command holds {'no' if freed else 'the'} deleted file"


main(case)
