#!/usr/bin/env python3
"""An RTMP sender changes its size with a new sequence header, as phones do, while her transcoder gets almost no CPU.
Her picture must be right again afterwards. CONTROL=1: no shortage."""
import os
import signal
import subprocess
import time

import air
import rtmp
from rig import CONTROL, main, need, wait

ENCODER = "-c:v libx264 -preset veryfast -tune zerolatency -g 60 -pix_fmt yuv420p"
CHANGE_S = 6
END_OF_SEQUENCE = b"\x17\x02"


def source(size):
    return f"-f lavfi -i testsrc2=size={size}:rate=30"


def thumbnail(options, image=None):
    words = f"ffmpeg -v error {options} -frames 1 -vf scale=32:18 -pix_fmt gray -f rawvideo -"
    return subprocess.run(words.split(), input=image, capture_output=True).stdout


def case(fleet):
    before = [tag for tag in rtmp.tags_of(f"{source('1280x720')} {ENCODER}", CHANGE_S) if tag[2][:2] != END_OF_SEQUENCE]
    after = rtmp.tags_of(f"{source('640x360')} {ENCODER}", 30)
    (node,) = air.start(fleet)
    battle = air.battle(fleet)
    sender = rtmp.Sender(node, fleet.token("host", "--room", "room-1", "--host", "ana"))
    sender.play(before + [(kind, at + 1000 * CHANGE_S, message) for kind, at, message in after])
    began = time.monotonic()
    need(lambda: air.feeding(fleet, battle), "she is on air")
    transcoder = int(air.children(node)[0])
    # So the new header waits behind one group of frames, and is dropped at the next keyframe.
    time.sleep(max(0, began + CHANGE_S - 2 - time.monotonic()))
    while time.monotonic() < began + CHANGE_S + 5:
        os.kill(transcoder, signal.SIGCONT if CONTROL else signal.SIGSTOP)
        time.sleep(0.2)
        os.kill(transcoder, signal.SIGCONT)
        time.sleep(0.001)

    expected = thumbnail(source("640x360"))
    still = "http://%s:%d/v1/battles/%s/hosts/ana/still.jpg" % (*fleet.edge(), battle)

    def is_right():
        image = subprocess.run(["curl", "-s", "-H", f"Authorization: Bearer {fleet.key}", still], capture_output=True)
        seen = thumbnail("-i -", image.stdout)
        return seen and sum(abs(a - b) for a, b in zip(seen, expected)) / len(expected) < 22

    # Until then, a still may hold a picture from before the change.
    time.sleep(5)
    right = bool(wait(is_right, 5))
    return right, f"her picture is {'right' if right else 'garbled'} after the shortage"


main(case)
