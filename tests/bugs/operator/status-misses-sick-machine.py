#!/usr/bin/env python3
"""One machine drops 5% of its packets, then one link is cut, and then every edge drains. Does `status` exit 1 each time?"""
from rig import CONTROL, MachineFleet, main, nft, wait


def fault(rule):
    rules = f"flush ruleset\ntable ip faults {{ chain input {{ type filter hook input priority 0; {rule}\n}}\n}}"
    if not CONTROL:
        nft(rules)


def case(fleet):
    first, second, _ = fleet.plan(3, 3, logs=3)
    fleet.up()
    fleet.battle()
    missed = []

    def expect(what, text, seconds):
        def shown():
            status = fleet.status()
            return status.returncode == 0 if CONTROL else status.returncode == 1 and text in status.stdout

        if not wait(shown, seconds):
            missed.append(what)

    fault(f"ip saddr {first.address} ip daddr != {first.address} numgen random mod 100 < 5 drop")
    expect("lost packets", "of their packets", 40)
    fault("")
    fleet.settle()
    fault(
        f"ip saddr {first.address} ip daddr {second.address} tcp dport {second.nodes('edge')[0]['link_port']} drop; "
        f"ip saddr {second.address} ip daddr {first.address} tcp dport {first.nodes('edge')[0]['link_port']} drop"
    )
    expect("a cut link", "cannot reach", 15)
    fault("")
    if not CONTROL:
        fleet.edit("--drain", "edge0,edge1,edge2")
        fleet.tell()
    expect("no edge", "NO edge takes new work", 10)
    return not missed, f"status missed {missed or 'nothing'}"


main(case, MachineFleet)
