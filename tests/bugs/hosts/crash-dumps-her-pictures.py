#!/usr/bin/env python3
"""Each process that holds a host's pictures crashes, with no limit on the size of dumps. A dump that goes to a program heeds no
limit, so the kernel must not begin one. CONTROL=1 ends them with a signal that dumps nothing."""
import os
import resource
import signal
from pathlib import Path
import air
from rig import CONTROL, main, need


def family(name, process):
    """The youngest first."""
    for each in Path(f"/proc/{process}/task").glob("*/children"):
        for child in map(int, each.read_text().split()):
            yield from family(Path(f"/proc/{child}/comm").read_text().strip(), child)
    yield name, process


def status_at_end(process):
    """As wait(2) would give it, once the process has ended."""
    fields = Path(f"/proc/{process}/stat").read_text().split()
    return fields[2] == "Z" and [int(fields[51])]


def dumps(process):
    parent = int(Path(f"/proc/{process}/stat").read_text().split()[3])
    # A stopped parent leaves the status to be read.
    if parent != os.getpid():
        os.kill(parent, signal.SIGSTOP)
    most = resource.prlimit(process, resource.RLIMIT_CORE)[1]
    resource.prlimit(process, resource.RLIMIT_CORE, (most, most))
    os.kill(process, signal.SIGKILL if CONTROL else signal.SIGSEGV)
    (status,) = need(lambda: status_at_end(process), "the process has ended")
    if parent != os.getpid():
        os.kill(parent, signal.SIGCONT)
    # A process that has only forbidden itself files would still dump into a pipe.
    return os.WCOREDUMP(status) or most != resource.getrlimit(resource.RLIMIT_CORE)[1]


def case(fleet):
    fleet.program = os.path.abspath(fleet.program)
    os.chdir(fleet.folder)
    air.ana_on_air(fleet)
    nodes = {node.name: node.process.pid for node in fleet.nodes.values()}
    everyone = [each for name, node in nodes.items() for each in family(name, node)]
    need(lambda: {"decode", "transcode"} <= {name for name, _ in everyone}, "a decoder and a transcoder run")
    dumped = sorted({name for name, process in everyone if dumps(process)})
    return not dumped, f"these gave a dump: {', '.join(dumped) or 'none'}"


main(case)
