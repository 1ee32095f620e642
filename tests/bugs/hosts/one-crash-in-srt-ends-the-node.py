#!/usr/bin/env python3
"""A segmentation fault in libsrt's receiving thread stands in for a crash there. The ingest node, which has the fleet's secrets,
should not be the process that gets it. CONTROL=1 has no fault."""
# KNOWN BUG: the node has ended
import os
import signal
from pathlib import Path
import air
from rig import CONTROL, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)

    def receivers():
        return [each for each in air.threads(node) if Path(f"/proc/{each}/comm").read_text().startswith("SRT:RcvQ")]

    thread = need(receivers, "libsrt runs")[0]
    if not CONTROL:
        os.kill(thread, signal.SIGSEGV)
    ended = wait(lambda: node.process.poll() is not None, 5)
    return not ended, f"the node {'has ended' if ended else 'goes on'}"


main(case)
