#!/usr/bin/env python3
"""m2 and m3 cannot reach each other, and m1 restarts cleanly. CONTROL=1 cuts m3 from m1 as well, so that it is plainly missing."""
import subprocess, time
from rig import CONTROL, CannotRun, MachineFleet, main, say


def case(fleet):
    m1, m2, m3 = fleet.plan(3, 3, logs=3)
    fleet.up()
    battles = [fleet.battle() for _ in range(6)]

    def gifts_count(seconds):
        return all(fleet.gift(b, seconds=seconds) in ("counted", "already_counted") for b in battles)

    def rule(words):
        subprocess.run(["ip", "rule", *words.split()], check=True)

    rule("add pref 100 lookup local")
    rule("del pref 0")
    for other in [m1, m2] if CONTROL else [m2]:
        rule(f"add pref 10 from {other.address} to {m3.address} blackhole")
        rule(f"add pref 10 from {m3.address} to {other.address} blackhole")
    time.sleep(8)
    for restart in range(1, 4):
        if not gifts_count(20):
            raise CannotRun("gifts do not count before the restart")
        m1.stop()
        time.sleep(1)
        m1.start()
        time.sleep(2)
        if not gifts_count(30):
            cells = [line for line in fleet.status().stdout.splitlines() if " WAITS " in line]
            return (
                False,
                f"30 s after clean restart {restart} of m1 all members run, and no gift is acknowledged: {cells}",
            )
        say("gifts count after restart", restart)
    return True, "gifts count after three clean restarts of m1"


main(case, MachineFleet)
