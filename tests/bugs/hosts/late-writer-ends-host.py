#!/usr/bin/env python3
"""Two `duelcast host` commands read a pipe and a FIFO, whose writers start 14 s later. Both hosts must get on air.
CONTROL=1: the writers start at once."""
import os
import subprocess
import time
import air
from rig import CONTROL, main, wait


def case(fleet):
    air.start(fleet)
    battle, fifo = air.battle(fleet), f"{fleet.folder}/fifo"
    os.mkfifo(fifo)

    def host(name, video, **options):
        words = ["host", battle, "--as", name, "--video", video, "--fleet", fleet.file]
        return subprocess.Popen([fleet.program, *words], **options)

    commands = [host("ana", "pipe:0", stdin=subprocess.PIPE), host("bo", fifo)]
    time.sleep(0 if CONTROL else 14)
    air.ffmpeg(f"{air.PLAIN} -f mpegts -", stdout=commands[0].stdin)
    air.ffmpeg(f"{air.PLAIN} -y -f mpegts {fifo}")
    fed = wait(lambda: all(air.feeding(fleet, battle, each["id"]) for each in air.HOSTS), 10)
    return (
        fed,
        f"{'both are' if fed else 'not both are'} on air, and the exit codes are {[each.poll() for each in commands]}",
    )


main(case)
