#!/usr/bin/env python3
"""A fleet with the default settings runs where QEMU shows a generation ID, which then changes as at a revert.
An ordinary file stands in for QEMU's. CONTROL=1 names that file in the fleet file.
"""
from pathlib import Path
from rig import CONTROL, main, sh, wait

GENERATION = Path("/sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw")


def case(fleet):
    sh("mount", "-t", "tmpfs", "none", "/sys/firmware")
    GENERATION.parent.mkdir(parents=True)
    GENERATION.write_text("first")
    fleet.plan(size=3)
    if CONTROL:
        with open(fleet.file, "a") as file:
            file.write(f'\n[vm]\ngeneration_file = "{GENERATION}"\n')
    fleet.up()
    fleet.gifts(fleet.battle(), 1)
    with GENERATION.open("r+") as file:
        file.write("second")
    noticed = wait(lambda: all("back in time" in node.said() for node in fleet.tallies), 30)
    return noticed, f"the members have {'' if noticed else 'not '}noticed the new generation"


main(case)
