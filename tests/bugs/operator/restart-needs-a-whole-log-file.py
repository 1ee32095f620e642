#!/usr/bin/env python3
"""A cell's disks fill up, and its machines restart meanwhile. The operator then frees 12 MiB on each, as the runbook says.
CONTROL=1 leaves out the restart. All settings are the defaults."""
import glob, os
from rig import CONTROL, main, need, say, sh


def case(fleet):
    fleet.plan(size=3)
    for node in fleet.tallies:
        sh("mount", "-t", "tmpfs", "-o", "size=64m", "disk", node.data)
    fleet.up()
    battle = fleet.battle()
    largest = lambda: max(map(os.path.getsize, glob.glob(f"{fleet.tallies[0].folder}/*wal*"))) >> 20
    while largest() < 14:  # A write-ahead file grows to 32 MiB.
        fleet.gifts(battle, 50_000)
    for node in fleet.tallies:
        sh("dd", "if=/dev/zero", f"of={node.data}/filler", "bs=64k", check=False)
    need(lambda: fleet.gift(battle, seconds=0) != "counted", "the full disks stop the votes", 60)
    if not CONTROL:
        for node in fleet.tallies:
            node.stop()
            node.start()
    for node in fleet.tallies:
        sh("truncate", "-s", "-12M", f"{node.data}/filler")
    verdict = fleet.gift(battle, seconds=30)
    say(*[line for line in fleet.status().stdout.splitlines() if line.startswith(("tally0", "tally cell"))])
    return (
        verdict in ("counted", "already_counted"),
        f"with 12 MiB free and a write-ahead file of {largest()} MiB, a gift ends with '{verdict}'",
    )


main(case)
