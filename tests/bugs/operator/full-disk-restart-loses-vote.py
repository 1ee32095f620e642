#!/usr/bin/env python3
"""m3 is dead and m1's disk fills. m1 is stopped cleanly, given room and started. CONTROL=1 gives it room just before the stop."""
import os, signal, subprocess, time
from rig import CONTROL, CannotRun, MachineFleet, main, need


def case(fleet):
    m1, m2, m3 = fleet.plan(3, 3, logs=3)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", m1.data], check=True)
    fleet.up()
    battles = [fleet.battle() for _ in range(6)]

    def gifts_count(seconds):
        return all(fleet.gift(b, seconds=seconds) in ("counted", "already_counted") for b in battles)

    m3.stop(signal.SIGKILL)
    time.sleep(3)
    if not gifts_count(20):
        raise CannotRun("gifts do not count without m3")
    subprocess.run(f"cat /dev/zero > {m1.data}/fill", shell=True, capture_output=True)
    stage = m1.nodes("stage")[0]["name"]
    need(lambda: f"{stage} has a failing disk" in fleet.status().stdout, "the disk is reported as failing", 60)
    if CONTROL:
        os.remove(f"{m1.data}/fill")
        need(lambda: gifts_count(5), "gifts count again")
    m1.stop()
    if not CONTROL:
        os.remove(f"{m1.data}/fill")
    m1.start()
    if gifts_count(30):
        return True, "gifts count after m1's clean restart"
    cells = [line for line in fleet.status().stdout.splitlines() if " WAITS " in line]
    return False, f"30 s after m1's clean restart, with room on its disk, no gift is acknowledged: {cells}"


main(case, MachineFleet)
