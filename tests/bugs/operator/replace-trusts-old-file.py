#!/usr/bin/env python3
"""A replaced machine has booted again, and --replace is given the fleet file from before. CONTROL=1: the current file."""
from rig import CONTROL, Machine, MachineFleet, main, need


def case(fleet):
    first, second, third = fleet.plan(3, 3, logs=3)
    fleet.up()
    first.stop()
    outdated = fleet.text()
    successor = Machine(fleet, 4)
    fleet.edit("--replace", first.name, successor.spec)
    fleet.machines = [successor, second, third]
    fleet.tell()
    successor.start()
    fleet.settle()
    need(lambda: all(successor.metric(role, "log_leading") for role in ("stage", "tally")), "the successor leads", 90)
    first.start()
    need(lambda: all(first.metric(role, "log_leaderless") for role in ("stage", "tally")), "the old machine answers")
    if not CONTROL:
        fleet.rewrite(outdated)
    done = fleet.tool("fleet", fleet.file, "--replace", second.name, "m5=127.0.1.5", check=False)
    refused = done.returncode == 2 and "another fleet file" in done.stderr
    return done.returncode == 0 if CONTROL else refused, f"the command exits {done.returncode}"


main(case, MachineFleet)
