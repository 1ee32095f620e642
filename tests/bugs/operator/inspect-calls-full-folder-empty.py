#!/usr/bin/env python3
"""`inspect` on a machine's data folder, the /var/lib/duelcast of the manual. CONTROL=1 names the node's folder in it."""
from rig import CONTROL, MachineFleet, main


def case(fleet):
    (machine,) = fleet.plan(1, 1)
    fleet.up()
    battle = fleet.battle()
    fleet.gift(battle)
    fleet.final(battle)
    machine.stop()
    folder = machine.data + "/stage0" * CONTROL
    runs = [fleet.tool("inspect", *words, folder, check=False) for words in ([], ["--accept-loss"])]
    return (
        not any(run.returncode == 0 and "empty" in run.stdout for run in runs),
        f"on a folder with a final in it, inspect gives {[(run.returncode, run.stdout[:80]) for run in runs]}",
    )


main(case, MachineFleet)
