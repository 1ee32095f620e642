import os
import re
import shutil
import signal
import subprocess

from .case import sh
from .clients import request


def entries_of(file):
    """The nodes that a fleet file lists."""
    blocks = open(file).read().split("[[node]]")[1:]
    return [dict(re.findall(r'^(\w+) = "?([^"\n]*)', block.split("\n[")[0], re.M)) for block in blocks]


def admin(entry, path):
    return request((entry["address"], int(entry["admin_port"])), "GET", path, timeout=1)[:2]


def metric(entry, name):
    return sum(map(float, re.findall(rf"^duelcast_{name}(?:{{\S*)? (\S+)", admin(entry, "/metrics")[1], re.M)))


def launch(words, log, **options):
    with open(log, "a") as output:
        return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=output, stderr=output, **options)


class Node:
    """A `duelcast node` process, with a disk of its own."""

    def __init__(self, fleet, entry):
        self.fleet, self.entry, self.name, self.role = fleet, entry, entry["name"], entry["role"]
        self.data, self.process, self.env = f"{fleet.folder}/disk-{self.name}", None, {}
        self.folder, self.log = f"{self.data}/{self.name}", f"{fleet.folder}/{self.name}.log"
        self.store = f"{self.folder}/results/results.sqlite"
        os.makedirs(self.data, exist_ok=True)

    @property
    def door(self):
        """An edge's address for clients."""
        return self.entry["address"], int(self.entry["client_port"])

    def start(self):
        words = [self.fleet.program, "node", self.name, "--fleet", self.fleet.file, "--data", self.data]
        self.process = launch(words, self.log, env=os.environ | self.env)

    def stop(self, how=signal.SIGTERM):
        if self.process:
            self.process.send_signal(how)
            self.process.wait()
            self.process = None

    def kill(self):
        self.stop(signal.SIGKILL)

    def new_disk(self):
        """The runbook's way to replace a disk."""
        self.stop()
        shutil.rmtree(self.folder)
        self.start()

    def own_disk(self, megabytes):
        """Puts its data on an ext4 file system of that size."""
        image = f"{self.data}.img"
        sh("truncate", "-s", f"{megabytes}M", image)
        sh("mkfs.ext4", "-q", image)
        sh("mount", "-o", "loop", image, self.data)

    def wrong_clock(self, seconds):
        """From its next start, it sees a wall clock that is off by so much."""
        library = f"{self.fleet.folder}/clock.so"
        if not os.path.exists(library):
            sh("cc", "-shared", "-fPIC", "-O1", "-o", library, f"{os.path.dirname(__file__)}/wrong_clock.c")
        self.env = {"LD_PRELOAD": library, "CLOCK_OFF": str(seconds)} if seconds else {}

    def skip_time(self, seconds):
        """From its next start, that much time seems to have passed, also by its machine's boot clock."""
        self.wrong_clock(seconds)
        self.env["BOOT_CLOCK_OFF"] = str(seconds)

    def said(self):
        return open(self.log, errors="replace").read()

    def admin(self, path):
        return admin(self.entry, path)

    def ready(self):
        return self.admin("/readyz")[0] == 200

    def metric(self, name):
        return metric(self.entry, name)
