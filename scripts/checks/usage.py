"""The CPU time that a process and its descendants use, and how long they wait for it."""

import contextlib
import os
import time
from pathlib import Path

# The peak is the busiest span of this many looks, which come a second apart.
PEAK_LOOKS = 3
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def threads_of_family(pid: int):
    """The folder in /proc of each thread of the process and its descendants."""
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            yield thread
            with contextlib.suppress(OSError):
                for child in (thread / "children").read_text().split():
                    yield from threads_of_family(int(child))


def family(pid: int) -> set[int]:
    return {int(thread.parts[2]) for thread in threads_of_family(pid)}


def stolen_seconds() -> float:
    """What the hypervisor has kept from each core, in the mean."""
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS_A_SECOND / os.cpu_count()


class Usage:
    def __init__(self, pid: int):
        self.pid = pid
        self.cpu_seconds = 0.0
        self.peak_cores = 0.0
        self._ran: dict[str, float] = {}
        self._waited: dict[str, float] = {}
        self._worst_wait = 0.0
        self._looks = [(time.monotonic(), 0.0)]
        self._stolen_before = stolen_seconds()

    def look(self):
        """Call it once a second. The kernel's own sum leaves out processes that die with their namespace."""
        for thread in threads_of_family(self.pid):
            with contextlib.suppress(OSError):
                ran, waited, _ = (int(ns) / 1e9 for ns in (thread / "schedstat").read_text().split())
                self._worst_wait = max(self._worst_wait, waited - self._waited.get(thread.name, 0))
                self._ran[thread.name], self._waited[thread.name] = ran, waited
        now, self.cpu_seconds = time.monotonic(), sum(self._ran.values())
        self._looks.append((now, self.cpu_seconds))
        if len(self._looks) > PEAK_LOOKS:
            then, before = self._looks.pop(0)
            self.peak_cores = max(self.peak_cores, (self.cpu_seconds - before) / (now - then))

    def end(self, seconds: float, cpu_seconds_by_kernel: float):
        self.cpu_seconds = max(self.cpu_seconds, cpu_seconds_by_kernel)
        self.peak_cores = max(self.peak_cores, self.cpu_seconds / seconds)

    @property
    def longest_wait(self) -> float:
        """Of any one thread, in all."""
        return max(self._waited.values(), default=0)

    def describe(self) -> str:
        return (
            f"Its threads ran for {self.cpu_seconds:.1f} s and waited {sum(self._waited.values()):.1f} s for a core, "
            f"one of them {self._worst_wait * 1000:.0f} ms in its worst second. "
            f"The hypervisor took {stolen_seconds() - self._stolen_before:.1f} s of each core."
        )
