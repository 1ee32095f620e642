"""A fleet whose nodes are started one by one, and the platform's calls to it."""

import itertools
import json
import os
import re
import secrets
import sys
import time

from .case import CannotRun, need, play, sh, wait
from .clients import Bulk, fresh, request
from .node import Node, entries_of


def replace(file, text):
    with open(f"{file}.new", "w") as draft:
        draft.write(text)
    os.rename(f"{file}.new", file)


class Fleet:
    # How often `lasting` may repeat a call, 50 ms apart, if not for all its seconds.
    REPEATS = None
    BATTLE = {"hosts": [{"id": "a"}, {"id": "b"}], "voting_s": 3600, "result_s": 1}

    def __init__(self, program, folder):
        self.program, self.folder, self.file, self.nodes = program, folder, f"{folder}/fleet.toml", {}

    def tool(self, *words, **options):
        return sh(self.program, *words, timeout=60, **options)

    # The fleet file

    def plan(self, size=3, shards=1, lanes=1, edges=1, **settings):
        """The least that has cells of this size."""
        logs = ["--cell-size", size, "--shards", shards, "--lanes", lanes]
        self.plan_on(size, *logs, "--edges", edges, "--relays", 1, "--mixers", 1, **settings)

    def plan_on(self, machines, *options, **settings):
        """What `duelcast fleet` makes of so many machines."""
        self.edit("--machines", ",".join(f"m{n}=127.0.1.{n}" for n in range(1, machines + 1)), *options)
        self.set(**{"mixer_threads": 1} | settings)
        self.key = self.token("platform")

    def token(self, *words):
        return self.tool("token", *words, "--fleet", self.file).stdout.strip()

    def text(self):
        return open(self.file).read()

    def edit(self, *words):
        advice = self.tool("fleet", self.file, *words).stdout
        self.read_nodes()
        return advice

    def rewrite(self, text):
        replace(self.file, text)
        self.read_nodes()

    def set(self, **settings):
        text = self.text()
        for key, value in settings.items():
            text = re.sub(rf"^{key} = .*", f"{key} = {value}", text, flags=re.M)
        self.rewrite(text)

    def read_nodes(self):
        for entry in entries_of(self.file):
            self.nodes.setdefault(entry["name"], Node(self, entry)).entry = entry
        self.edges, self.stages, self.tallies = (
            [node for node in self.nodes.values() if node.role == role] for role in ("edge", "stage", "tally")
        )

    # The operator

    def up(self):
        for node in self.nodes.values():
            node.start()
            # Real machines do not start in the same millisecond, so their timers are out of step.
            time.sleep(0.11 if node.role == "stage" else 0)
        self.found()

    def found(self, *cells):
        self.tool("found", *cells, "--fleet", self.file)
        self.settle()

    def status(self):
        return self.tool("status", "--fleet", self.file, check=False)

    def settle(self):
        """The loop of docs/operations.md: until `duelcast status` exits 0."""
        if not wait(lambda: self.status().returncode == 0, 30):
            raise CannotRun("the fleet did not become ready:\n" + self.status().stdout)

    def await_retired(self, seconds=30):
        what = "ended battles have left the stage's memory"
        need(lambda: not any(node.metric("stage_battles") for node in self.stages), what, seconds)

    # The platform

    def edge(self, number=0):
        return self.edges[number].door

    def send(self, method, path, body=None, edge=0, timeout=4, headers={}):
        headers = {"Authorization": f"Bearer {self.key}", **headers}
        return request(self.edge(edge), method, f"/v1/{path}", body, headers, timeout)

    def api(self, *call, **options):
        """Gives the status and the JSON."""
        status, text, _ = self.send(*call, **options)
        return status, json.loads(text)

    def lasting(self, method, path, body=None, seconds=20, edge=0):
        """Repeats the call while its answer says so, and gives the last answer."""
        end = time.monotonic() + seconds
        for repeats in itertools.count():
            status, reply = self.api(method, path, body, edge)
            if not (status in (0, 429) or status >= 500) or time.monotonic() > end or repeats == self.REPEATS:
                return status, reply
            time.sleep(0.05)

    def insist(self, method, path, *more, **options):
        status, reply = self.lasting(method, path, *more, **options)
        if status != 200:
            raise CannotRun(f"{method} {path}: {status} {reply}")
        return reply

    def battle(self, **settings):
        battle = self.insist("POST", "battle-ids")["id"]
        self.insist("PUT", f"battles/{battle}", self.BATTLE | settings)
        return battle

    def gift(self, battle, points=1, host="a", id=None, seconds=20):
        """Gives its verdict."""
        gift = {"id": id or secrets.token_hex(16), "host": host, "points": points}
        reply = self.lasting("POST", f"battles/{battle}/votes", gift, seconds)[1]
        return reply.get("verdict") or reply.get("error") or "no answer"

    def gifts(self, battle, count, points=5, batch=20000):
        """Sends them in bulk for the first host, each until it is acknowledged. Gives their IDs."""
        bulk, votes = Bulk(self), fresh(count, points)
        for start in range(0, count, batch):
            some = votes[start : start + batch]
            need(lambda: set(bulk.cast(battle, some)) <= {"counted", "already_counted"}, "the gifts are acknowledged")
        bulk.close()
        return [vote[0].hex() for vote in votes]

    def await_final(self, battle, seconds=30, edge=0):
        def final():
            read = self.api("GET", f"battles/{battle}", edge=edge)[1]
            return read.get("outcome", "pending") != "pending" and read

        return need(final, "the battle has a final", seconds)

    def final(self, battle, call="end"):
        self.insist("POST", f"battles/{battle}/{call}")
        return self.await_final(battle)


def points(battle):
    return [host.get("gift_points") for host in battle.get("hosts", [])]


def lateness(final):
    """Seconds from the scheduled close to the real one."""
    return (final["closed_ms"] - final["created_ms"]) / 1000 - final["voting_s"] - final["grace_s"]


def main(case, kind=Fleet):
    """`case(fleet)` gives whether the promise held, and what it saw."""
    program = os.path.abspath(sys.argv[1] if len(sys.argv) > 1 else "build/duelcast")
    play(lambda folder: case(kind(program, folder)))
