"""Two battles share a mixer. A stop of its busy decoder stands in for a chunk that hangs FFmpeg."""
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path
import air
from rig import CONTROL, need
from rig.clients import Viewer

BRIDGE = 38
# A mixer gives a decoder up after 10 s.
HANG_S = 6


def cpu_ticks(process):
    return sum(map(int, Path(f"/proc/{process}/stat").read_text().split()[13:15]))


def watched_battle(fleet, number):
    battle = air.battle(fleet, hosts=[{"id": host, "room": f"{host}-{number}"} for host in ("ana", "bo")])
    subprocess.Popen([fleet.program, "host", battle, "--as", "ana", "--fleet", fleet.file], stdout=subprocess.DEVNULL)
    need(lambda: air.feeding(fleet, battle), "the host feeds")
    return Viewer(fleet.token("viewer", "--battle", battle), battle, [fleet.edge()], taps_per_s=1e-9)


def pictures(viewer):
    return sum(segment["focus"] != BRIDGE for segment in viewer.segments)


def pictures_within(seconds, viewers):
    before = [pictures(viewer) for viewer in viewers]
    time.sleep(seconds)
    return [pictures(viewer) - had for viewer, had in zip(viewers, before)]


def hang(fleet, with_parent=False):
    """Gives each battle's viewer, and how many of 16 pictures it got in the hang. A stopped parent replaces no decoder."""
    air.start(fleet, ingests=0)
    (mixer,) = (each for each in fleet.nodes.values() if each.role == "mixer")
    viewers = [watched_battle(fleet, number) for number in range(2)]
    need(lambda: min(pictures_within(2, viewers)) >= 4, "both battles have pictures")
    busy = max(air.sandboxed_below(mixer.process.pid), key=cpu_ticks)
    stopped = [int(Path(f"/proc/{busy}/stat").read_text().split()[3])] * with_parent + [busy]
    for process in [] if CONTROL else stopped:
        os.kill(process, signal.SIGSTOP)
    time.sleep(2)
    counts = pictures_within(HANG_S - 2, viewers)
    for process in reversed(stopped):
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, signal.SIGCONT)
    return viewers, counts
