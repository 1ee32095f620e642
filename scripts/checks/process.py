"""A job's process."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from job import Job, Kind
from usage import Usage, family

IDLE = Path(__file__).resolve().with_name("idle")


class Process:
    def __init__(self, job: Job, cores: list[int], log: Path):
        self.job = job
        self.log = log
        self.passed = False
        self.started = time.monotonic()
        self.seconds = 0.0
        priority = [IDLE] if job.kind is Kind.UNTIMED else []
        log.parent.mkdir(parents=True, exist_ok=True)
        with log.open("wb") as output:
            self._child = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), *priority, *job.command],
                cwd=job.folder,
                env=os.environ | job.environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
        self.usage = Usage(self._child.pid)

    def look(self):
        """Call it once a second."""
        self.usage.look()
        held_up = self.usage.longest_wait if self.job.kind is Kind.UNTIMED else 0
        if time.monotonic() - self.started - held_up > self.job.limit_s:
            self.kill(f"it took over {self.job.limit_s:.0f} s")

    def kill(self, reason: str):
        for pid in family(self._child.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self._add_to_log(f"Killed: {reason}.")

    def has_ended(self) -> bool:
        pid = self._child.pid
        if not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            return False
        self.usage.look()
        _, status, resources = os.wait4(pid, 0)
        # What a crashed test has left running would starve the next.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)
        self._child.returncode = os.waitstatus_to_exitcode(status)
        self.passed = status == 0
        self.seconds = time.monotonic() - self.started
        self.usage.end(self.seconds, resources.ru_utime + resources.ru_stime)
        self._add_to_log(self.usage.describe())
        return True

    def _add_to_log(self, line: str):
        with self.log.open("a") as output:
            print(f"\n{line}", file=output)
