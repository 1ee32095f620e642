"""Which job starts next, and on which cores. journal/ci-schedule.md has the measurements behind it.

Builds run first, on all cores. Timed jobs then share a part of the cores, which nothing else may use. Each untimed
job has cores to itself in the other part. A side that has run out of jobs leaves its cores to the other.
"""

import math

from job import Job, Kind

TIMED_SHARE = 5 / 8
# On a machine with no more cores than this, the untimed jobs wait for the timed ones.
FEWEST_TIMED_CORES = 8
# Timed jobs leave this many of their cores unbooked, for bursts that coincide.
SPARE_CORES = 2


class Schedule:
    def __init__(self, cores: list[int], most_untimed: int):
        self.cores = cores
        self.most_untimed = most_untimed
        self.timed_cores = set(cores[: max(FEWEST_TIMED_CORES, round(len(cores) * TIMED_SHARE))])
        self.waiting: dict[Kind, list[Job]] = {kind: [] for kind in Kind}
        self.running: dict[Kind, dict[Job, list[int]]] = {kind: {} for kind in Kind}

    def add(self, jobs):
        for job in jobs:
            self.waiting[job.kind].append(job)
        for queue in self.waiting.values():
            queue.sort(key=lambda job: -job.seconds)

    def end(self, job: Job):
        del self.running[job.kind][job]

    def has(self, kind: Kind) -> bool:
        return bool(self.waiting[kind] or self.running[kind])

    def next(self) -> tuple[Job, list[int]] | None:
        """Takes a job that can start now. Each kind goes longest first, and none passes a wider one."""
        places = {Kind.BUILD: lambda job: self.cores, Kind.TIMED: self._for_timed, Kind.UNTIMED: self._for_untimed}
        for kind, queue in self.waiting.items():
            if queue and (cores := places[kind](queue[0])):
                job = queue.pop(0)
                self.running[kind][job] = cores
                return job, cores
        return None

    def _in_use(self, kind: Kind) -> set[int]:
        return set().union(*self.running[kind].values())

    def _for_timed(self, job: Job) -> list[int]:
        # A linker fills the disk's queue as well, and a node's syncs would wait behind it.
        if self.has(Kind.BUILD) or self.timed_cores & self._in_use(Kind.UNTIMED):
            return []
        cores = self.timed_cores if self.waiting[Kind.UNTIMED] else set(self.cores) - self._in_use(Kind.UNTIMED)
        booked = sum(other.cores for other in self.running[Kind.TIMED])
        return sorted(cores) if booked == 0 or booked + job.cores <= len(cores) - SPARE_CORES else []

    def _for_untimed(self, job: Job) -> list[int]:
        taken = self._in_use(Kind.TIMED) | self._in_use(Kind.UNTIMED)
        # A build brings more timed jobs.
        if self.has(Kind.TIMED) or self.has(Kind.BUILD):
            taken |= self.timed_cores
        free = [core for core in reversed(self.cores) if core not in taken]
        wanted = min(math.ceil(job.cores), len(self.cores))
        return free[:wanted] if len(free) >= wanted and len(self.running[Kind.UNTIMED]) < self.most_untimed else []
