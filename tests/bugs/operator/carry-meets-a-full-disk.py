#!/usr/bin/env python3
"""A member cannot write its note of a --carry-folders. It must run on, and the command must name it and fail.

Another member of its machine, whose cell loses only that one, must stop too. CONTROL=1: the disk has room.
"""
from rig import CONTROL, main, sh


def case(fleet):
    fleet.plan(size=3)
    fleet.edit("--tally-cells", 2, "--cell-size", 1)
    lone = fleet.tallies[-1]
    sh("mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", lone.data)
    fleet.up()
    if not CONTROL:
        sh("dd", "if=/dev/zero", f"of={lone.data}/filler", check=False)
    machine = lone.entry["machine"]
    done = fleet.tool("fleet", fleet.file, "--replace", machine, "m9=127.0.1.9", "--carry-folders", check=False)
    running = [n.name for n in fleet.stages + fleet.tallies if n.entry["machine"] == machine and n.admin("/healthz")[0]]
    named = f"{lone.name} has not noted the move" in done.stderr and "No space left" in done.stderr
    seen = (done.returncode, named, running)
    return seen == ((0, False, []) if CONTROL else (1, True, [lone.name])), f"exit code, cause and who runs: {seen}"


main(case)
