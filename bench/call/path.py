#!/usr/bin/env python3
"""usage: path.py N FILE COMMAND...
Runs the command in a network of its own, as 10.9.N.2, behind a path to 10.9.0.1. The path follows FILE, a JSON object
with round_trip_ms, loss_percent for each way, down_kbit and up_kbit. A narrow way has a queue of half a second."""
import collections
import ctypes
import fcntl
import json
import os
import random
import select
import struct
import subprocess
import sys
import time

TUNSETIFF, TUN_WITHOUT_HEADERS, CLONE_NEWNET = 0x400454CA, 0x1001, 0x40000000
QUEUE_S = 0.5


def device(name: str, *commands: str) -> int:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_HEADERS))
    subprocess.run(["ip", "-batch", "-"], input="\n".join([f"link set {name} up", *commands]), text=True, check=True)
    return tun


class Way:
    def __init__(self, rate_key: str, to: int):
        self.rate_key, self.to, self.free_at, self.under_way = rate_key, to, 0.0, collections.deque()

    def take(self, packet: bytes, path: dict, now: float):
        if random.uniform(0, 100) < path.get("loss_percent", 0) or self.free_at > now + QUEUE_S:
            return
        self.free_at = max(self.free_at, now) + len(packet) / 125 / path.get(self.rate_key, float("inf"))
        self.under_way.append((self.free_at + path.get("round_trip_ms", 0) / 2000, packet))

    def deliver(self, now: float):
        while self.under_way and self.under_way[0][0] <= now:
            os.write(self.to, self.under_way.popleft()[1])


def main(number: str, file: str, *command: str):
    outer = device(f"path{number}", f"route add 10.9.{number}.2 dev path{number} src 10.9.0.1")
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("cannot make a network")
    inner = device("eth0", "link set lo up", f"address add 10.9.{number}.2/24 dev eth0", "route add default dev eth0")
    child = subprocess.Popen(command, close_fds=False)
    ways = {outer: Way("down_kbit", inner), inner: Way("up_kbit", outer)}
    while child.poll() is None:
        with open(file) as text:
            path = json.load(text)
        read_again = time.monotonic() + 0.05
        while (now := time.monotonic()) < read_again:
            due = min([read_again, *(way.under_way[0][0] for way in ways.values() if way.under_way)])
            for tun in select.select(ways, [], [], max(0, due - now))[0]:
                ways[tun].take(os.read(tun, 2000), path, time.monotonic())
            for way in ways.values():
                way.deliver(time.monotonic())


main(*sys.argv[1:])
