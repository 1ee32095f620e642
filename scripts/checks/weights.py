"""How long each job took and how many cores it used, from which the next run is planned."""

from pathlib import Path
from typing import NamedTuple

from job import Job, Kind
from process import Process

RECORDED = Path(__file__).with_name("weights.tsv")
# Shorter jobs hardly move the end of a run.
SHORTEST_RECORDED_S = {Kind.TIMED: 2, Kind.SOLITARY: 2, Kind.UNTIMED: 5}
# A timed job books its busiest 3 s or twice its mean, whichever is more, and never less than half a core.
OVER_THE_MEAN = 2
# What gauge.py gives on the machine whose CPU times are recorded.
RECORDED_GAUGE_S = 2.5


class Weight(NamedTuple):
    seconds: float
    cpu_seconds: float
    peak_cores: float


class Weights:
    def __init__(self, gauge_s: float):
        # A slower processor needs so many times the cores for a job in real time.
        self.slowness = max(1, gauge_s / RECORDED_GAUGE_S)
        rows = [line.split("\t") for line in RECORDED.read_text().splitlines()[1:]]
        self.by_name = {name: Weight(*map(float, figures)) for name, *figures in rows}

    def apply(self, job: Job) -> Job:
        needed = job.cores
        if weight := self.by_name.get(job.name):
            job.seconds = weight.seconds
            needed = max(weight.peak_cores, OVER_THE_MEAN * weight.cpu_seconds / weight.seconds)
        if job.kind is Kind.TIMED:
            job.cores = max(0.5, self.slowness * needed)
        return job

    def note(self, process: Process):
        job, usage = process.job, process.usage
        if not process.passed or job.step in ("build", "lint"):
            return
        cpu_seconds = usage.cpu_seconds / self.slowness
        # An untimed job may have waited behind others.
        seconds = cpu_seconds / job.cores if job.kind is Kind.UNTIMED else process.seconds
        self.by_name.pop(job.name, None)
        if seconds >= SHORTEST_RECORDED_S[job.kind]:
            self.by_name[job.name] = Weight(seconds, cpu_seconds, usage.peak_cores / self.slowness)

    def save(self, path: Path):
        rows = ["\t".join(["name", *Weight._fields])]
        rows += ["{}\t{:.0f}\t{:.0f}\t{:.1f}".format(name, *weight) for name, weight in sorted(self.by_name.items())]
        path.write_text("\n".join(rows) + "\n")
