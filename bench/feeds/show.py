"""One battle of four hosts on real nodes, with its viewers."""
import collections
import contextlib
import random
import threading
import time
from pathlib import Path

import air
from rig import Fleet, need
from rig.clients import WebSocket

HOSTS = 4
BRIDGE = 38
SEGMENT, REFUSALS = 1, (3, 21, 24)


class Watcher(threading.Thread):
    """Notes when each of its pictures comes."""

    def __init__(self, show, token, layout):
        super().__init__(daemon=True)
        self.link, self.pictures, self.refusals = WebSocket(show.fleet.edge(), "/v1/watch", token), [], 0
        self.join = b"\x10\1\0" + bytes.fromhex(show.battle) + bytes(layout) + b"\0\xff\xff\0\1"
        self.joined = time.monotonic()
        self.link.send(self.join)
        self.start()

    def run(self):
        with contextlib.suppress(OSError):
            while data := self.link.receive(30):
                if data[0] in REFUSALS:
                    self.refusals += 1
                    time.sleep(0.2)
                    self.link.send(self.join)
                if data[0] == SEGMENT and data[1] != BRIDGE:
                    self.pictures.append(time.monotonic())

    def leave(self):
        with contextlib.suppress(OSError):
            self.link.send(b"\x13")
            self.link.socket.shutdown(2)


def cpu_s(process):
    return time.clock_gettime(~process << 3 | 2)


def below(process):
    for listed in Path(f"/proc/{process}/task").glob("*/children"):
        for child in map(int, listed.read_text().split()):
            yield child
            yield from below(child)


class Show(contextlib.AbstractContextManager):
    """Its hosts are connected, and have no battle yet."""

    def __init__(self, program, folder, films, mixers=1, by_srt=False):
        self.fleet, self.viewers, self.senders = Fleet(program, folder), [], []
        roles = ["--edges", 1, "--relays", 1, "--mixers", mixers, "--ingests", 1]
        self.fleet.plan_on(3, "--cell-size", 3, "--shards", 1, "--lanes", 1, *roles, mixer_threads=4)
        self.fleet.up()
        (self.ingest,), self.mixers = (self.with_role(role) for role in ("ingest", "mixer"))
        for seat, film in enumerate(films):
            key = self.fleet.token("host", "--room", f"r{seat}", "--host", f"h{seat}")
            way = f"mpegts {air.srt(self.ingest, key)}" if by_srt else f"flv {air.rtmp(self.ingest, key)}"
            self.senders.append(air.ffmpeg(f"-re -stream_loop -1 -i {film} -c copy -f {way}"))
            # So that their keyframes are out of step.
            time.sleep(random.uniform(0.2, 1))

    def __exit__(self, *_):
        self.dismiss()
        for sender in self.senders:
            sender.kill()
            sender.wait()
        for node in self.fleet.nodes.values():
            node.kill()

    def with_role(self, role):
        return [node for node in self.fleet.nodes.values() if node.role == role]

    def begin(self):
        self.battle = air.battle(self.fleet, hosts=[{"id": f"h{n}", "room": f"r{n}"} for n in range(HOSTS)])
        need(lambda: len(self.fleet.insist("GET", f"battles/{self.battle}")["feeding"]) == HOSTS, "all are on the air")
        # Until each has sent a keyframe.
        time.sleep(10)

    def admit(self, layouts):
        for number, layout in enumerate(layouts):
            # A token may have 16 sockets.
            if number % 16 == 0:
                token = self.fleet.token("viewer", "--battle", self.battle, "--seconds", 1000 + len(self.viewers))
            self.viewers.append(Watcher(self, token, layout))
        return self.viewers[-1]

    def dismiss(self):
        while self.viewers:
            self.viewers.pop().leave()

    def used(self):
        """CPU seconds by process, with its part of the work."""
        used = {}
        for node in self.fleet.nodes.values():
            used[node.process.pid] = node.role, cpu_s(node.process.pid)
            for child in below(node.process.pid):
                used[child] = "decoders" if node.role == "mixer" else node.role, cpu_s(child)
        return used

    def cores(self, seconds):
        """By part. It fails if a viewer misses a picture meanwhile, since that would save work."""
        before, began = self.used(), time.monotonic()
        time.sleep(seconds)
        after, took, cores = self.used(), time.monotonic() - began, collections.Counter()
        assert before.keys() <= after.keys(), "a process has ended, and its CPU time with it"
        for process, (part, used) in after.items():
            cores[part] += (used - before.get(process, (part, 0))[1]) / took
        for viewer in self.viewers:
            seen = sum(at >= began for at in viewer.pictures)
            assert seen >= 4 * seconds - 2, f"a viewer got {seen} pictures in {seconds} s"
        return cores
