#!/usr/bin/env python3
"""Follows "Backups" in docs/runbook.md: backs up each machine in turn between battles, restores one, then all."""
import os, re, subprocess, time
from rig import CONTROL, MachineFleet, main, points

MANUAL = open("docs/runbook.md").read().split("## Backups")[1]
BACK_UP, RESTORE = (block.splitlines() for block in re.findall(r"```sh\n(.*?)```", MANUAL, re.S)[:2])


def follow(machine, lines):
    """The rig stands in for systemd, and each machine has a folder of its own."""
    path = f"{os.path.dirname(machine.fleet.program)}:{os.environ['PATH']}"
    for line in lines:
        if service := re.fullmatch(r"sudo systemctl (stop|start) duelcast", line):
            getattr(machine, service[1])()
        else:
            line = line.removeprefix("sudo ").replace("/var/lib/duelcast", machine.data)
            subprocess.run(line, shell=True, check=True, cwd=machine.folder, env={"PATH": path}, timeout=60)


def case(fleet):
    machines = fleet.plan(6, 5)
    fleet.up()

    def play():
        battle = fleet.battle()
        fleet.gift(battle, 7, "b")
        fleet.final(battle)
        return battle

    def results(battles):
        reads = [fleet.lasting("GET", f"battles/{battle}")[1] for battle in battles]
        return {f"{read.get('outcome')} {points(read)}" for read in reads}

    # The machine without a stage member comes last, so the tally's backup is newer than the stage's.
    order = fleet.stage_first()
    if CONTROL:
        order.reverse()
    played = []
    for machine in order:
        played += [play(), play()]
        follow(machine, BACK_UP)

    follow(order[0], RESTORE)
    fleet.settle()
    after_one = results(played)

    fleet.stop(number=9)
    for machine in machines:
        follow(machine, RESTORE[:-1])
    for machine in machines:
        follow(machine, RESTORE[-1:])
    fleet.settle()
    time.sleep(3)
    old, new = results(played[:-2]), results([play() for _ in range(4)])
    held = after_one == old == new == {"exact [0, 7]"}
    return held, f"after one machine {after_one}; after all, old battles {old} and new ones {new}"


main(case, MachineFleet)
