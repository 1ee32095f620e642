"""A fleet as docs/operations.md runs it. Each machine has a supervisor, a copy of the fleet file and a data folder."""

import contextlib
import os
import signal

from .case import CannotRun
from .fleet import Fleet, replace
from .node import entries_of, launch, metric


class Machine:
    def __init__(self, fleet, number):
        self.fleet, self.name, self.address, self.process = fleet, f"m{number}", f"127.0.1.{number}", None
        self.folder = f"{fleet.folder}/{self.name}"
        self.file, self.data, self.log = f"{self.folder}/fleet.toml", f"{self.folder}/data", f"{self.folder}/log"
        self.spec = f"{self.name}={self.address}"
        os.makedirs(self.data)

    def nodes(self, role=None):
        return [n for n in entries_of(self.file) if n.get("machine") == self.name and role in (None, n["role"])]

    def tell(self):
        replace(self.file, self.fleet.text())

    def start(self, **options):
        words = [self.fleet.program, "machine", self.name, "--fleet", self.file, "--data", self.data]
        self.process = launch(words, self.log, **options)

    def stop(self, number=signal.SIGTERM):
        self.fleet.stop([self], number)

    def said(self):
        return open(self.log, errors="replace").read()

    def children(self):
        return [int(pid) for pid in open(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read().split()]

    def metric(self, role, name):
        return sum(metric(entry, name) for entry in self.nodes(role))


class MachineFleet(Fleet):
    BATTLE = {"hosts": [{"id": "a"}, {"id": "b"}], "voting_s": 600}
    turn = 0

    def plan(self, count, size, *options, logs=1):
        """It has one stage cell, so a case knows which machines hold its battle."""
        self.machines = [Machine(self, n) for n in range(1, count + 1)]
        each = ["--edges", count, "--relays", count, "--mixers", count]
        cells = ["--cell-size", size, "--stage-cells", 1, "--shards", logs, "--lanes", logs]
        self.plan_on(count, *cells, *each, *options)
        return self.machines

    def stage_first(self):
        """An order of backups that leaves each tally cell a newer one than any of the stage's."""
        others = [machine for machine in self.machines if not machine.nodes("stage")]
        newer = {entry["cell"] for machine in others for entry in machine.nodes("tally")}
        if newer != {node.entry["cell"] for node in self.tallies}:
            raise CannotRun("a tally cell has no member apart from the stage's machines")
        return [machine for machine in self.machines if machine not in others] + others

    def carry(self, olds, news, *options):
        moves = (word for old, new in zip(olds, news) for word in ("--replace", old.name, new.spec))
        self.edit("--carry-folders", *moves, *options)

    def tell(self):
        for machine in self.machines:
            machine.tell()

    def up(self, **options):
        self.tell()
        for machine in self.machines:
            machine.start(**options)
        self.found()

    def stop(self, machines=None, number=signal.SIGTERM):
        running = [machine for machine in machines or self.machines if machine.process]
        nodes = [pid for machine in running if machine.process.poll() is None for pid in machine.children()]
        for machine in running:
            machine.process.send_signal(number)
        for machine in running:
            machine.process.wait(30)
            machine.process = None
        for pid in nodes:  # This script is process 1, so it inherits those of a killed supervisor.
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)

    def edge(self, number=0):
        """Those of the machines that run take turns."""
        edges = [entry for machine in self.machines if machine.process for entry in machine.nodes("edge")]
        self.turn += 1
        entry = edges[self.turn % len(edges)]
        return entry["address"], int(entry["client_port"])
