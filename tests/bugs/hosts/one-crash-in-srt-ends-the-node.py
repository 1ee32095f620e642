#!/usr/bin/env python3
"""A segmentation fault in libsrt's receiving thread stands in for a crash there, and then a stop of its process for a hang.
The ingest node, which has the fleet's secrets, must not be the process that gets them. Its host on RTMP must stay on air, and
the one on SRT must get back by dialling again. CONTROL=1 has no fault."""
import os
import signal
from pathlib import Path
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    ana = air.ana_on_air(fleet)
    (node,) = ana.nodes
    start, signature = fleet.token("host", "--room", "room-2", "--host", "bo").rsplit(".", 1)

    def receiver():
        for process in [node.process.pid, *air.children(node, "srt")]:
            for thread in Path(f"/proc/{process}/task").iterdir():
                if (thread / "comm").read_text().startswith("SRT:RcvQ"):
                    return int(thread.name)

    def bo_gets_on_air():
        air.ffmpeg(f"{air.PLAIN} -f mpegts {air.srt(node, start)}&passphrase={signature}")
        return wait(lambda: air.feeding(fleet, ana.battle, "bo"), 10)

    need(bo_gets_on_air, "bo is on air")
    status = Path(f"/proc/{receiver()}/status").read_text()
    for fault in [] if CONTROL else [signal.SIGSEGV, signal.SIGSTOP]:
        os.kill(receiver(), fault)
        if wait(lambda: node.process.poll() is not None, 2):
            return False, "the node has ended"
        if not wait(lambda: node.metric("ingest_senders") == 1 and not air.feeding(fleet, ana.battle, "bo"), 10):
            return False, f"the node has not noticed {fault.name}"
        if not bo_gets_on_air():
            return False, f"the node takes no SRT after {fault.name}"
    if ana.encoder.poll() is not None or not air.feeding(fleet, ana.battle):
        return False, "the host on RTMP is off the air"
    is_apart = "Seccomp:\t2" in status and f"Tgid:\t{node.process.pid}\n" not in status
    return is_apart, f"libsrt runs {'in' if is_apart else 'outside'} a sandbox of its own"


main(case)
