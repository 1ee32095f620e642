#!/usr/bin/env python3
"""A machine is restored by the manual's commands, it counts new gifts, and its power fails. That keeps exactly what its
block device has been given. CONTROL=1 runs `sync` before the start."""
from rig import CONTROL, MachineFleet, main, points, sh, wait


def case(fleet):
    (machine,) = fleet.plan(1, 1)
    image, backup = machine.data + ".img", machine.folder + "/backup.tar.gz"
    sh("truncate", "-s", "64M", image)
    sh("mkfs.ext4", "-q", image)
    sh("mount", "-o", "loop", image, machine.data)
    fleet.up()
    # Each start begins a write-ahead file, and the next start writes the last one again.
    fleet.gift(fleet.battle(), 1)
    machine.stop()
    machine.start()
    fleet.settle()
    fleet.gift(fleet.battle(), 7)
    machine.stop()
    sh("tar", "-czf", backup, "-C", machine.data, ".")
    sh("find", machine.data, "-mindepth", 1, "-delete")
    sh("tar", "-xzf", backup, "-C", machine.data)
    if CONTROL:
        sh("sync", "-f", machine.data)
    machine.start()
    fleet.settle()
    battle = fleet.battle()
    verdict = fleet.gift(battle, 1000)

    fleet.stop(number=9)
    sh("cp", "--sparse=always", image, image + ".after")
    sh("umount", machine.data)
    sh("mount", "-o", "loop", image + ".after", machine.data)
    empty = sh("find", machine.data, "-type", "f", "-empty", "-printf", "%P ").stdout
    machine.start()
    if not wait(lambda: fleet.status().returncode == 0, 30):
        return False, f"the cells wait, and these files came back empty: {empty}"
    final = fleet.final(battle, "close")
    return points(final) == [1000, 0], f"a gift of 1000 was {verdict}, and the final is {points(final)}"


main(case, MachineFleet)
