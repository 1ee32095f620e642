"""Takes half of each core that it may run on, in bursts of up to 60 ms that nothing can interrupt. It needs root."""

import os
import random
import time

LONGEST_S = 0.06


def steal(core: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    draw = random.Random(core)
    while True:
        until = time.monotonic() + draw.uniform(0, LONGEST_S)
        while time.monotonic() < until:
            pass
        time.sleep(draw.uniform(0, LONGEST_S))


for each in os.sched_getaffinity(0):
    if os.fork() == 0:
        steal(each)
os.wait()
