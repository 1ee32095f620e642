#!/usr/bin/env python3
"""A recorder is paused while its battle ends, a short one follows, and a third begins. All their pictures can still be had, so the
file must be as long as that time. CONTROL=1: the short one ends after the pause."""
import re, signal, subprocess, time
from rig import CONTROL, main, need


def case(fleet):
    fleet.plan_on(1, *"--cell-size 1 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 1".split())
    fleet.up()

    def lobby():
        return fleet.battle(media={"codec": "h264", "fps": 4}, start="manual", result_s=0)

    def end(battle, **rest):
        fleet.insist("POST", f"battles/{battle}/end", rest)
        need(lambda: fleet.insist("GET", f"battles/{battle}")["phase"] == "ended", "the battle has ended")

    def seconds_of(battle):
        copy = fleet.insist("GET", f"battles/{battle}")
        return copy["newest_index"] * copy["media"]["segment_ms"] / 1000

    first, third = lobby(), lobby()
    words = ["record", "--fleet", fleet.file, first, f"{fleet.folder}/a.mp4", "--layout", "grid.portrait0"]
    recorder = subprocess.Popen([fleet.program, *words], stdout=subprocess.PIPE, text=True)
    recorder.stdout.readline()
    time.sleep(2)
    recorder.send_signal(signal.SIGSTOP)
    began = seconds_of(third)
    short = lobby()
    end(first, next=short)
    time.sleep(1)
    if not CONTROL:
        end(short, next=third)
    time.sleep(7)
    recorder.send_signal(signal.SIGCONT)
    if CONTROL:
        end(short, next=third)
    next(line for line in recorder.stdout if third in line)
    time.sleep(1)
    passed = seconds_of(third) - began
    end(third)
    said = recorder.stdout.read()
    return (
        float(re.search(r"Wrote ([\d.]+) s", said)[1]) >= passed,
        f"{passed} s have passed since the pause began, and it says {said.splitlines()}",
    )


main(case)
