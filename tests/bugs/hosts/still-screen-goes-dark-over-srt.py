#!/usr/bin/env python3
"""A host sends a screen without sound over SRT, and then no frame, since nothing moves. Her picture must stay, and go once her
encoder hangs. CONTROL=1: the frames go on."""
import signal
import subprocess
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    battle, key = air.battle(fleet), fleet.token("host", "--room", "room-1", "--host", "ana")
    source = "-use_wallclock_as_timestamps 1 -probesize 32 -f rawvideo -pix_fmt gray -s 320x180 -i -"
    encoder = air.ffmpeg(f"{source} {air.X264} -f mpegts {air.srt(node, key)}", stdin=subprocess.PIPE, bufsize=0)

    def on_air(moves):
        if moves:
            encoder.stdin.write(bytes(320 * 180))
        return air.feeding(fleet, battle)

    need(lambda: on_air(True), "she is on air")
    if wait(lambda: not on_air(CONTROL), 8):
        return False, "her still picture has gone"
    encoder.send_signal(signal.SIGSTOP)
    gone = wait(lambda: not on_air(False), 10)
    return gone, f"her picture stays, and {'goes' if gone else 'also stays'} when her encoder hangs"


main(case)
