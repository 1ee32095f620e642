#!/usr/bin/env python3
"""Three hosts send to one ingest node. In each one's transcoder another thread is held, which stands in for a hang in FFmpeg.
Each must be disconnected, so that her encoder dials again. A fourth host's frames pause meanwhile, and she must stay.
CONTROL=1 holds the whole processes."""
import ctypes
import os
import signal
import air
from rig import CONTROL, main, need, wait

THREADS = ["reader", "decoder", "encoder"]  # In the order of their starts, after the main one.
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


def hold(thread):
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None) != 0:
            raise OSError(ctypes.get_errno(), "ptrace")


def case(fleet):
    (node,) = air.start(fleet)
    battle = air.battle(fleet, hosts=[{"id": name, "room": name} for name in [*THREADS, "resting"]])

    def connect(name):
        before, key = set(air.children(node)), fleet.token("host", "--room", name, "--host", name)
        # At this rate a reader's socket is soon full.
        encoder = air.ffmpeg(f"{air.PLAIN} -qp 10 -f flv {air.rtmp(node, key)}")
        need(lambda: air.feeding(fleet, battle, name), f"{name} is on air")
        (child,) = set(air.children(node)) - before
        return encoder, sorted(map(int, os.listdir(f"/proc/{child}/task")))

    resting, _ = connect("resting")
    resting.send_signal(signal.SIGSTOP)
    for place, name in enumerate(THREADS, 1):
        _, threads = connect(name)
        os.kill(threads[0], signal.SIGSTOP) if CONTROL else hold(threads[place])

    def connected():
        return [name for name in [*THREADS, "resting"] if f"host {name} is disconnected" not in node.said()]

    wait(lambda: not set(connected()) & set(THREADS), 20)
    return connected() == ["resting"], f"these are still connected: {connected()}"


main(case)
