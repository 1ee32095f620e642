#!/usr/bin/env python3
"""After --carry-folders --unchecked, the new machine has folders that nobody released, and that cannot tell that they are copies.

It has the old one's name and a block copy of its disk, for which the very folders stand in.
EARLIER=1: it has another name, and a copy of folders that only 0.9.0 has used.
NO_COMMENTS=1: the fleet file loses its comments. CONTROL=1: they are released.
"""
import glob, os, re, shutil
from rig import CONTROL, Machine, MachineFleet, main, need, points


def case(fleet):
    (old,) = fleet.plan(1, 1)
    fleet.up()
    battle = fleet.battle()
    fleet.gift(battle, 10, "a")
    need(lambda: len(glob.glob(f"{old.data}/*/original")) == 2, "the folders note where they are")
    if os.environ.get("NO_COMMENTS"):
        fleet.rewrite(fleet.text().replace("version = 3", "version = 1"))
        fleet.tool("finalize", "--fleet", fleet.file)
    fleet.stop()
    new, place = old, "m1=127.0.1.7"
    if os.environ.get("EARLIER"):
        (new,) = fleet.machines = [Machine(fleet, 7)]
        place = new.spec
        shutil.copytree(old.data, new.data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("original", "served-*"))
    fleet.edit("--replace", old.name, place, "--carry-folders", "--unchecked")
    # A later edit must keep what the file knows of the move.
    fleet.edit("--edges", 2)
    if os.environ.get("NO_COMMENTS"):
        fleet.rewrite(re.sub("^#.*", "", fleet.text(), flags=re.M))
    fleet.tell()
    if not CONTROL:
        new.start()
        need(lambda: "--release" in new.said() or fleet.status().returncode == 0, "the copies run or are refused")
        if "--release" not in new.said():
            return False, "the copies run, and so could the originals"
        new.stop()
    for name in ("stage0", "tally0"):
        fleet.tool("inspect", "--release", f"{new.data}/{name}", "--to", place)
    new.start()
    fleet.settle()
    need(lambda: not glob.glob(f"{new.data}/*/places-left"), "the move is over")
    # Neither a restart nor a later change of address needs another release.
    new.stop()
    new.start()
    fleet.settle()
    fleet.rewrite(fleet.text().replace("127.0.1.7", "127.0.1.8"))
    fleet.tell()
    fleet.settle()
    final = points(fleet.final(battle, "close"))
    return final == [10, 0], f"the final is {final}"


main(case, MachineFleet)
