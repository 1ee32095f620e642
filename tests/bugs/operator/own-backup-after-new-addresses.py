#!/usr/bin/env python3
"""All machines get new addresses, and one is then restored from its earlier backup. CONTROL=1: the addresses stay."""
import glob
from rig import CONTROL, MachineFleet, main, need, points, sh


def case(fleet):
    machine, *_ = fleet.plan(3, 3)
    fleet.up()
    battle = fleet.battle()
    fleet.gift(battle, 10, "a")
    need(lambda: len(glob.glob(f"{machine.data}/*/original")) == 2, "the folders note where they are")
    backup = f"{fleet.folder}/backup.tar"
    machine.stop()
    sh("tar", "-cf", backup, "-C", machine.data, ".")
    machine.start()
    fleet.settle()
    if not CONTROL:
        fleet.rewrite(fleet.text().replace("127.0.1.", "127.0.2."))
    fleet.tell()
    fleet.settle()
    fleet.gift(battle, 5, "a")
    machine.stop()
    sh("find", machine.data, "-mindepth", "1", "-delete")
    sh("tar", "-xf", backup, "-C", machine.data)
    machine.start()
    refused = lambda: "is a copy" in machine.said()
    need(lambda: refused() or fleet.status().returncode == 0, "it runs or is refused")
    if refused():
        return False, "its folders are refused as copies"
    final = points(fleet.final(battle, "close"))
    return final == [15, 0], f"the final is {final}"


main(case, MachineFleet)
