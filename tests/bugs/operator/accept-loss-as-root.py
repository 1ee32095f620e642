#!/usr/bin/env python3
"""The nodes run as an ordinary user, as under the package's unit. Root runs `duelcast inspect --accept-loss`. Needs root."""
import glob, os, shutil
from rig import CONTROL, MachineFleet, main, need, say, wait

SERVICE = {"user": 65534, "group": 65534, "extra_groups": []}


def case(fleet):
    os.chmod(fleet.folder, 0o755)
    fleet.program = shutil.copy(fleet.program, fleet.folder)
    (machine,) = fleet.plan(1, 1)
    os.chown(machine.data, SERVICE["user"], SERVICE["group"])
    os.chmod(machine.data, 0o700)
    fleet.up(**SERVICE)
    battle = fleet.battle()
    for _ in range(50):
        fleet.gift(battle)
    machine.stop()
    folder = f"{machine.data}/tally0"
    log = sorted(glob.glob(f"{folder}/wal-*"))[-1]
    with open(log, "r+b") as file:
        file.seek(os.path.getsize(log) // 2)
        file.write(b"\xff" * 64)
    machine.start(**SERVICE)
    need(lambda: "most members' disks have lost entries" in fleet.status().stdout, "status to name the loss")
    machine.stop()

    say(fleet.tool("inspect", "--accept-loss", folder, **(SERVICE if CONTROL else {})).stdout.splitlines()[0])
    machine.start(**SERVICE)
    ready = wait(lambda: fleet.status().returncode == 0, 15)
    causes = [line for line in open(machine.log) if "cannot" in line and "wal-" in line]
    return (
        ready,
        "the member is ready"
        if ready
        else f"tally0 failed to start {len(causes)} times: {causes[-1].strip() if causes else ''}",
    )


main(case, MachineFleet)
