#!/usr/bin/env python3
"""A recording follows a battle into a lobby that has long waited, on a stage whose clock is ahead. CONTROL=1: it is right."""
import signal, subprocess, time
from rig import CONTROL, main


def case(fleet):
    fleet.plan_on(3, *"--cell-size 1 --stage-cells 2 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 1".split())
    fleet.stages[1].wrong_clock(0 if CONTROL else 60)
    fleet.up()
    ids = {}
    while len(ids) < 2:
        id = fleet.insist("POST", "battle-ids")["id"]
        ids[id[:8]] = id
    spec = fleet.BATTLE | {"media": {"codec": "h264"}, "start": "manual", "result_s": 1}
    made = sorted((fleet.insist("PUT", f"battles/{id}", spec) for id in ids.values()), key=lambda b: b["created_ms"])
    first, lobby = (battle["id"] for battle in made)
    fleet.insist("PUT", f"battles/{first}/next", {"next": lobby})
    fleet.insist("POST", f"battles/{first}/start")
    words = ["record", "--fleet", fleet.file, first, f"{fleet.folder}/a.mp4", "--layout", "grid.portrait0"]
    recorder = subprocess.Popen([fleet.program, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(18)  # The lobby's first segments are then gone.
    fleet.insist("POST", f"battles/{first}/close")
    time.sleep(8)
    recorder.send_signal(signal.SIGINT)
    said = recorder.communicate()[0]
    return lobby in said and "gone" not in said, f"it says {said.splitlines()}"


main(case)
