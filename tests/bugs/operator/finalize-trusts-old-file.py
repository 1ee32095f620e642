#!/usr/bin/env python3
"""`finalize` is given a fleet file from before a machine was added, which still runs the old release.
CONTROL=1 gives it the current file. It needs the program of tests/formats/build-ahead.py."""
import os, shutil, time
from rig import CONTROL, Machine, MachineFleet, main, need, say, sh


def case(fleet):
    old, new = fleet.program, os.path.abspath("build-ahead/duelcast")
    (first,) = fleet.plan(1, 1)
    fleet.up()
    need(lambda: "can still go back" not in fleet.status().stdout, "a new fleet has the newest format", 0)
    before = first.metric("stage", "format")
    earlier = shutil.copy(fleet.file, f"{fleet.folder}/earlier.toml")
    added = Machine(fleet, 2)
    fleet.machines.append(added)
    fleet.edit("--machines", added.spec, "--tally-cells", 2, "--cell-size", 1, "--lanes", 1)
    fleet.tell()
    added.start()
    fleet.found(added.nodes("tally")[0]["cell"])
    time.sleep(2)
    battles = [fleet.battle() for _ in range(6)]
    need(lambda: all(fleet.gift(battle) == "counted" for battle in battles), "gifts count", 0)
    first.stop()
    fleet.program = new
    first.start()
    fleet.program = old
    fleet.settle()
    say("status with the earlier file exits", sh(new, "status", "--fleet", earlier, check=False).returncode)
    done = sh(new, "finalize", "--fleet", fleet.file if CONTROL else earlier, check=False)
    say("finalize:", done.returncode, (done.stdout + done.stderr).strip())
    time.sleep(5)
    say(fleet.status().stdout)
    answers = [fleet.gift(battle, seconds=3) for battle in battles]
    raised = first.metric("stage", "format")
    shut_out = "has been finalized" in open(added.log).read()
    return (
        raised == before,
        f"finalize exits {done.returncode}, the format is {raised:.0f}, m2 is shut out: {shut_out}, gifts get {sorted(set(answers))}",
    )


main(case, MachineFleet)
