#!/usr/bin/env python3
"""A machine of a joinable fleet takes an edit and restarts on a full disk, starts before its private interface is up,
and comes back without its edge. Then a carry is interrupted and repeated."""
import os, secrets, signal, subprocess
from rig import need, request, sh, wait
from rig.joinable import main


def full_disk(fleet, machine):
    sh("dd", "if=/dev/zero", f"of={machine.data}/filler", "bs=4k", check=False)
    edge, old, fleet.key = fleet.edge(machine), fleet.key, secrets.token_hex(32)
    fleet.change("--edit", editor=f"sed -i s/{old}/{fleet.key}/")
    takes = lambda key: request(edge, "POST", "/v1/battle-ids", None, {"Authorization": f"Bearer {key}"})[0] == 200
    if not wait(lambda: takes(fleet.key), 30) or takes(old):
        return "a machine with a full disk keeps its old keys"
    machine.stop()
    machine.start()
    if not wait(lambda: takes(fleet.key), 30):
        return "a machine that restarts on a full disk has no edge"
    os.remove(f"{machine.data}/filler")


def late_interface(fleet, machine):
    outer = "ip link add out0 type veth peer name out1 && ip address add 10.77.0.3/24 dev out0"
    up = "ip link set out0 up && ip link set out1 up && ip route add default via 10.77.0.254"
    machine.stop()
    address = machine.address
    machine.move(None)
    sh(*machine.inside, "sh", "-c", f"{outer} && {up}")
    machine.start()
    need(lambda: "at 10.77.0.3" in machine.said(), "it has taken its outer address")
    machine.move(address)
    if not wait(machine.ready, 30):
        return "a machine whose private interface comes up late keeps its outer address"


def lost_edge(fleet, machine):
    host, port = fleet.edge(machine)
    machine.stop()
    hold = f"import socket, time; s = socket.create_server(('{host}', {port})); print(flush=True); time.sleep(600)"
    holder = subprocess.Popen([*machine.inside, "python3", "-c", hold], stdout=subprocess.PIPE)
    holder.stdout.readline()
    machine.start()
    need(lambda: machine.ask("/healthz")[0] == 200, "its supervisor runs")
    passes = fleet.well(3)
    holder.kill()
    if passes:
        return "`status` exits 0 beside a machine that has come back without its edge"


def interrupted_carry(fleet, olds):
    moves = [(old, fleet.add(old.name + "b")) for old in olds]
    words = ["--carry-folders", *(word for old, new in moves for word in ("--replace", old.name, new.spec))]
    # The command waits for a member that is paused.
    member = next(pid for pid in olds[0].children() if "tally" in open(f"/proc/{pid}/cmdline").read())
    os.kill(member, signal.SIGSTOP)
    first = subprocess.Popen([fleet.program, "fleet", fleet.file, *words, "--unchecked"])
    need(
        lambda: any(os.path.exists(f"{olds[1].data}/{n['name']}/places-left") for n in olds[1].nodes()), "it has begun"
    )
    first.kill()
    os.kill(member, signal.SIGCONT)
    if fleet.change(*words).returncode:
        return "the repeat of an interrupted carry is refused"
    for old, new in moves:
        old.stop()
        sh("cp", "-aT", old.data, new.data)
        new.tell()
        new.start()


def case(fleet):
    machines = fleet.plan(3, 3)
    sh("mount", "-t", "tmpfs", "-o", "size=100M", "none", machines[2].data)
    fleet.up(machines)
    passing = fleet.add("p1").start()
    stories = {full_disk: machines[2], late_interface: machines[2], lost_edge: passing, interrupted_carry: machines[:2]}
    fleet.await_serving([*machines, passing])
    battle = fleet.battle()
    for story, subject in stories.items():
        if wrong := story(fleet, subject):
            return False, wrong
        if not fleet.well(60) or fleet.gift(battle) != "counted":
            return False, f"the fleet is not well after {story.__name__}: {fleet.status().stdout!r}"
    return True, "the fleet has come through all four"


main(case)
