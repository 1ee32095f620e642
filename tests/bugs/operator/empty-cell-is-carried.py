#!/usr/bin/env python3
"""A cell of one runs on an unmounted disk, where a note of a move would miss its folder. CONTROL=1: it is mounted."""
import os
from rig import CONTROL, main, need


def case(fleet):
    fleet.plan(size=1)
    fleet.up()
    (stage,) = fleet.stages
    if not CONTROL:
        stage.stop()
        os.rename(stage.folder, f"{stage.folder}.unmounted")
        stage.start()
        need(lambda: stage.admin("/status")[0] == 200, "the member runs")
    done = fleet.tool("fleet", fleet.file, "--replace", "m1", "m9=127.0.1.9", "--carry-folders", check=False)
    return done.returncode == 0 if CONTROL else "check the mounts" in done.stderr, f"it exits {done.returncode}"


main(case)
