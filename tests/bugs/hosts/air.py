"""A small fleet with ingest nodes, real senders, and what a battle shows of them."""
import json
import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from types import SimpleNamespace

from rig import need

HOSTS = [{"id": "ana", "room": "room-1"}, {"id": "bo", "room": "room-2"}]
X264 = "-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -pix_fmt yuv420p"
PLAIN = f"-re -f lavfi -i testsrc2=size=320x180:rate=30 -re -f lavfi -i sine=440:r=48000 {X264} -c:a aac"


def start(fleet, ingests=1, edges=1, machines=1, cell=1, **settings):
    """Gives the ingest nodes."""
    logs = ["--cell-size", cell, "--shards", 1, "--lanes", 1]
    fleet.plan_on(machines, *logs, "--edges", edges, "--relays", 1, "--mixers", 1, "--ingests", ingests, **settings)
    fleet.up()
    return [node for node in fleet.nodes.values() if node.role == "ingest"]


def battle(fleet, **settings):
    return fleet.battle(**{"hosts": HOSTS, "media": {"codec": "h264"}, **settings})


def rtmp(node, key):
    return f"rtmp://{node.entry['address']}:{node.entry['rtmp_port']}/live/{key}"


def srt(node, key):
    return f"srt://{node.entry['address']}:{node.entry['srt_port']}?streamid={key}"


def ffmpeg(words, **options):
    with open(f"{tempfile.gettempdir()}/ffmpeg.log", "a") as log:
        return subprocess.Popen(["ffmpeg", "-nostdin", "-v", "error", *words.split()], **{"stderr": log, **options})


def feeding(fleet, battle, host="ana"):
    return host in fleet.insist("GET", f"battles/{battle}")["feeding"]


def devices(fleet, battle, key):
    """Gives Ana's, and their tag."""
    status, text, headers = fleet.send("GET", f"battles/{battle}/hosts/ana/devices", headers=as_host(key))
    return (json.loads(text)["devices"], headers["ETag"]) if status == 200 else ([], None)


def as_host(key):
    return {"Authorization": f"Bearer {key}"}


def pick(fleet, battle, key, state="off"):
    """Taps the button of her encoder that is in that state."""

    def tap():
        all, tag = devices(fleet, battle, key)
        for device in (each for each in all if each["state"] == state):
            path, headers = f"battles/{battle}/hosts/ana/live-device", {**as_host(key), "If-Match": tag}
            return fleet.send("PUT", path, {"id": device["id"]}, headers=headers)[0] == 200

    need(tap, "she has picked her encoder")


def phone(fleet, battle, key, *more, **options):
    """Stands for a device that sends by WebSocket."""
    return subprocess.Popen([fleet.program, "host", battle, "--token", key, "--fleet", fleet.file, *more], **options)


def ana_on_air(fleet, ingests=1):
    """Starts a fleet and a battle that her encoder feeds by RTMP. `dial` starts another one with the same key."""
    nodes = start(fleet, ingests)
    id = battle(fleet)
    key = fleet.token("host", "--room", "room-1", "--host", "ana")

    def dial(node=nodes[0], by_srt=False):
        return ffmpeg(f"{PLAIN} -f mpegts {srt(node, key)}" if by_srt else f"{PLAIN} -f flv {rtmp(node, key)}")

    encoder = dial()
    need(lambda: feeding(fleet, id), "she is on the air")
    return SimpleNamespace(nodes=nodes, battle=id, key=key, encoder=encoder, dial=dial)


def redialling(nodes, key, source=PLAIN):
    """An encoder that dials again as OBS does, behind a balancer that gives it the first node that is ready."""
    dials = []

    def run():
        while True:
            if node := next((node for node in nodes if node.ready()), None):
                dials.append(node.name)
                ffmpeg(f"{source} -f flv {rtmp(node, key)}").wait()
            time.sleep(0.5)

    threading.Thread(target=run, daemon=True).start()
    return dials


def children(node, name="transcode"):
    words = ["pgrep", "-x", name, "-P", str(node.process.pid)]
    return subprocess.run(words, stdout=subprocess.PIPE, text=True).stdout.split()


def sandboxed_below(process):
    lists = Path(f"/proc/{process}/task").glob("*/children")
    for child in (int(word) for each in lists for word in each.read_text().split()):
        yield from list(sandboxed_below(child)) or [child] * (
            "Seccomp:\t2" in Path(f"/proc/{child}/status").read_text()
        )


def threads(node):
    """Its own and its transcoders'."""
    return {int(thread) for each in [node.process.pid, *children(node)] for thread in os.listdir(f"/proc/{each}/task")}
