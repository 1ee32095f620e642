"""A job's process, with the time and the cores that it takes."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from job import Job

# A job's peak is its busiest span of this many looks, which come a second apart.
PEAK_LOOKS = 3
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def family(pid: int):
    """The process and its descendants, each with the CPU seconds that it has used."""
    with contextlib.suppress(OSError):
        stat = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        yield pid, (int(stat[11]) + int(stat[12])) / TICKS_A_SECOND
        for thread in os.listdir(f"/proc/{pid}/task"):
            for child in Path(f"/proc/{pid}/task/{thread}/children").read_text().split():
                yield from family(int(child))


class Process:
    def __init__(self, job: Job, cores: list[int], log: Path, gives_way: bool):
        self.job = job
        self.log = log
        self.passed = False
        self.seconds = 0.0
        self.cpu_seconds = 0.0
        self.peak_cores = 0.0
        self._cpu_by_pid: dict[int, float] = {}
        self._looks = [(time.monotonic(), 0.0)]
        nice = ["nice", "-n", "19"] if gives_way else []
        log.parent.mkdir(parents=True, exist_ok=True)
        with log.open("wb") as output:
            self._child = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), *nice, *job.command],
                cwd=job.folder,
                env=os.environ | job.environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                process_group=0,
            )
        self.started = self._looks[0][0]

    def look(self):
        """Call it once a second. The kernel's own sum leaves out processes that die with their namespace."""
        self._cpu_by_pid.update(family(self._child.pid))
        now, self.cpu_seconds = time.monotonic(), sum(self._cpu_by_pid.values())
        self._looks.append((now, self.cpu_seconds))
        if len(self._looks) > PEAK_LOOKS:
            then, before = self._looks.pop(0)
            self.peak_cores = max(self.peak_cores, (self.cpu_seconds - before) / (now - then))
        if now - self.started > self.job.limit_s:
            self.kill(f"it took over {self.job.limit_s:.0f} s")

    def kill(self, reason: str):
        for pid, _ in list(family(self._child.pid)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        with self.log.open("a") as output:
            print(f"\nKilled: {reason}.", file=output)

    def has_ended(self) -> bool:
        pid, status, usage = os.wait4(self._child.pid, os.WNOHANG)
        if pid == 0:
            return False
        # What a crashed test has left running would starve the next.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)
        self._child.returncode = os.waitstatus_to_exitcode(status)
        self.passed = status == 0
        self.seconds = time.monotonic() - self.started
        self.cpu_seconds = max(self.cpu_seconds, usage.ru_utime + usage.ru_stime)
        self.peak_cores = max(self.peak_cores, self.cpu_seconds / self.seconds)
        return True
