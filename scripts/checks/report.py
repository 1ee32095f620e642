"""What a run prints: each failure at once, a line a minute, and a summary."""

import itertools
import shlex
import time

from process import Process

LINES_OF_A_FAILURE = 80
NOT_SHOWN = "KNOWN BUG DID NOT SHOW"


def clock(seconds: float) -> str:
    return "{}:{:02}".format(*divmod(round(seconds), 60))


class Report:
    def __init__(self):
        self.started = time.monotonic()
        self.ended: list[Process] = []
        self.not_shown: list[str] = []

    def say(self, text: str):
        print(f"== {clock(time.monotonic() - self.started)} {text}", flush=True)

    def add(self, process: Process):
        self.ended.append(process)
        name = process.job.name
        output = process.log.read_text(errors="replace")
        if NOT_SHOWN in output:
            self.not_shown.append(name)
        if not process.passed:
            self.say(f"FAILED {name}, after {process.seconds:.0f} s. All of its output is in {process.log}")
            print(*output.splitlines()[-LINES_OF_A_FAILURE:], sep="\n", flush=True)
        elif process.job.step == "build":
            self.say(f"{name} is done")

    def progress(self, running: list[Process], waiting: int):
        oldest = min(running, key=lambda process: process.started)
        self.say(f"{len(self.ended)} done, {waiting} waiting, {len(running)} running, the oldest {oldest.job.name}")

    def summarize(self, problems: list[str]) -> bool:
        """Whether all went well."""
        print(f"\n{'Step':10}{'Jobs':>6}{'Failed':>8}{'From':>8}{'To':>8}{'CPU min':>9}  Longest")
        in_steps = sorted(self.ended, key=lambda process: process.job.step)
        for step, group in itertools.groupby(in_steps, key=lambda process: process.job.step):
            jobs = list(group)
            begin = min(job.started for job in jobs) - self.started
            end = max(job.started + job.seconds for job in jobs) - self.started
            longest = max(jobs, key=lambda job: job.seconds)
            print(
                f"{step:10}{len(jobs):6}{sum(not job.passed for job in jobs):8}{clock(begin):>8}{clock(end):>8}"
                f"{sum(job.usage.cpu_seconds for job in jobs) / 60:9.1f}  {clock(longest.seconds)} {longest.job.name}"
            )
        for name in self.not_shown:
            print(f"{NOT_SHOWN} (if it is fixed, remove its mark): {name}")
        failed = [process for process in in_steps if not process.passed]
        if failed:
            print("\nThese failed. Each line runs one again:")
        for process in failed:
            print(f"  scripts/test {shlex.quote(process.job.name)}  # {process.log}")
        for problem in problems:
            print(problem)
        self.say("FAILED" if failed or problems else "passed")
        return not failed and not problems
