"""Runs the jobs that scripts/test was asked for."""

import fnmatch
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from gauge import gauge_seconds
from job import Job, Kind
from process import Process
from report import Report
from schedule import Schedule
from steps import STEPS, first_jobs
from weights import Weights

LOGS = Path("build-logs")
PROGRESS_EVERY_S = 60


class Choice:
    """The jobs that the arguments name."""

    def __init__(self, arguments: list[str]):
        self.patterns = [each if ":" in each else f"{each}:*" for each in arguments or STEPS]
        self.unmatched = set(self.patterns)
        self.steps = {pattern.partition(":")[0] for pattern in self.patterns}
        if unknown := self.steps - {"build", *STEPS}:
            sys.exit(f'There is no step "{min(unknown)}". The steps are: {", ".join(STEPS)}.')
        # A build is made for a step that needs it.
        needs = {
            "plain": "plain",
            "sanitized": "sanitized",
            "program": "bugs",
            "ahead": "upgrade",
            "released": "upgrade",
        }
        for build, step in needs.items():
            if self.has(f"build:{build}"):
                self.steps.add(step)

    def has(self, name: str) -> bool:
        matches = {pattern for pattern in self.patterns if pattern == name or fnmatch.fnmatchcase(name, pattern)}
        self.unmatched -= matches
        return bool(matches)


def log_of(job: Job) -> Path:
    return LOGS / job.step / (re.sub(r"[^\w.,=-]+", "-", job.name.partition(":")[2])[:200] + ".log")


def run(jobs, schedule: Schedule, choice: Choice, weights: Weights, report: Report):
    def add(more):
        schedule.add(weights.apply(job) for job in more if job.kind is Kind.BUILD or choice.has(job.name))

    add(jobs)
    running: list[Process] = []
    looked = told = time.monotonic()
    try:
        while any(map(schedule.has, Kind)):
            while start := schedule.next():
                job, cores = start
                running.append(Process(job, cores, log_of(job)))
            time.sleep(0.01)
            if time.monotonic() > looked + 1:
                looked = time.monotonic()
                for process in running:
                    process.look()
            if time.monotonic() > told + PROGRESS_EVERY_S:
                told = time.monotonic()
                report.progress(running, sum(map(len, schedule.waiting.values())))
            for process in [process for process in running if process.has_ended()]:
                running.remove(process)
                schedule.end(process.job)
                report.add(process)
                weights.note(process)
                add(process.job.then())
    finally:
        for process in running:
            process.kill("the run was stopped")


def main():
    for stop in signal.SIGTERM, signal.SIGHUP:
        signal.signal(stop, signal.default_int_handler)
    choice, report = Choice(sys.argv[1:]), Report()
    compilers = int(os.environ.pop("JOBS"))
    gauge_s = gauge_seconds(compilers)
    weights = Weights(gauge_s)
    report.say(f"The gauge took {gauge_s:.2f} s, so tests in real time book {weights.slowness:.2f} times their cores")
    if "lint" in choice.steps:
        subprocess.run(["scripts/checks/lint", "--prepare"], check=True)
    schedule = Schedule(sorted(os.sched_getaffinity(0)), most_untimed=compilers)
    try:
        run(first_jobs(choice.steps, compilers), schedule, choice, weights, report)
        problems = [f"No job is named {pattern}" for pattern in sorted(choice.unmatched)]
    except KeyboardInterrupt:
        problems = ["The run was stopped before its end."]
    LOGS.mkdir(exist_ok=True)
    weights.save(LOGS / "weights.tsv")
    sys.exit(0 if report.summarize(problems) else 1)


main()
