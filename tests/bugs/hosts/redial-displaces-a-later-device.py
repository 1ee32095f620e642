#!/usr/bin/env python3
"""The encoder that Ana has left dials again. She then goes live on a new device, which has yet to send a chunk when the
encoder's wait is over. That device must keep the seat. CONTROL=1: the encoder does not dial again."""
import subprocess
import time
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet)
    (node,) = ana.nodes
    left = air.phone(fleet, ana.battle, ana.key)
    need(lambda: ana.encoder.poll() is not None, "the encoder is disconnected")
    left.kill()
    if not CONTROL:
        ana.dial()
        need(lambda: "had left" in node.said(), "the encoder has dialled again")
        time.sleep(0.2)
    # Its only pictures come before it is on air.
    phone = air.phone(fleet, ana.battle, ana.key, "--video", "pipe:0", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    air.ffmpeg(f"-f lavfi -i testsrc2=size=320x180:d=1 {air.X264} -f mpegts -", stdout=phone.stdin)
    need(phone.stdout.readline, "the new device has opened its feed")
    stopped = wait(lambda: phone.poll() is not None, 6)
    return not stopped, f"the new device {'is stopped' if stopped else 'keeps the seat'}"


main(case)
