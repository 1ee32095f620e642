#!/usr/bin/env python3
"""One lane of the next tally cell waits for the operator. A battle of another cell must still spill, as a third is idle.

CONTROL=1 damages nothing.
"""
import glob, secrets, time
from concurrent.futures import ThreadPoolExecutor
from rig import CONTROL, MachineFleet, main


def case(fleet):
    machines = fleet.plan(4, 1, "--tally-cells", 3, logs=4)
    fleet.set(tally_vote_ids=100, lanes_per_battle=1, log_snapshot_bytes=4096)
    fleet.up()
    tallies = sorted((m for m in machines if m.nodes("tally")), key=lambda m: int(m.nodes("tally")[0]["cell"]))

    def churn(_):  # So that the lanes have snapshots.
        battle, id = fleet.battle(), secrets.token_hex(16)
        for _ in range(90):
            fleet.gift(battle, id=id)
        fleet.final(battle)

    def ids():
        return [m.metric("tally", "tally_vote_ids") for m in tallies]

    list(ThreadPoolExecutor(40).map(churn, range(40)))
    before, battle = ids(), fleet.battle()
    for _ in range(10):
        fleet.gift(battle)
    grown = [now - then for now, then in zip(ids(), before)]
    following = tallies[(grown.index(max(grown)) + 1) % 3]
    fleet.stop()
    if not CONTROL:
        path = max(glob.glob(f"{following.data}/tally*/snapshot-*"))
        data = bytearray(open(path, "rb").read())
        data[len(data) // 2] ^= 255
        data[-3] ^= 255
        open(path, "wb").write(data)
    for machine in machines:
        machine.start()
    time.sleep(5)
    for count in range(90):
        verdict = fleet.gift(battle, seconds=20)
        if verdict not in ("counted", "already_counted"):
            return False, f"gift {count + 11} is {verdict} for 20 s; the cells hold {ids()} IDs of 100"
    return True, f"the battle spilled; the cells hold {ids()} IDs"


main(case, MachineFleet)
