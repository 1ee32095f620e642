"""Which job starts next, and on which cores. journal/ci-schedule.md has the measurements behind it.

Builds run first. Timed jobs then book the cores, and untimed ones run at idle priority on whatever is not in use.
A few cores are kept for the solitary jobs, which take turns on them.
"""

from job import Job, Kind

SOLITARY_CORES = 4
# If the solitary jobs leave fewer cores than this, the timed ones wait for them.
FEWEST_TIMED_CORES = 8
# Timed jobs leave this many of their cores unbooked, for bursts that coincide.
SPARE_CORES = 2
# An idle job takes a fifth of a compiler's core, and all timed jobs wait for the builds. So only one runs for so many.
CORES_FOR_ONE_BESIDE_BUILDS = 8


class Schedule:
    def __init__(self, cores: list[int], most_untimed: int):
        self.cores = cores
        self.most_untimed = most_untimed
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
        for kind, queue in self.waiting.items():
            if queue and (cores := self._cores_for(queue[0])):
                job = queue.pop(0)
                self.running[kind][job] = cores
                return job, cores
        return None

    def _cores_for(self, job: Job) -> list[int]:
        if job.kind is Kind.BUILD:
            return self.cores
        # A build may bring solitary jobs.
        shared = self.cores[SOLITARY_CORES:] if self.has(Kind.BUILD) or self.has(Kind.SOLITARY) else self.cores
        booked = sum(other.cores for other in self.running[job.kind])
        if job.kind is Kind.UNTIMED:
            most = len(self.cores) / CORES_FOR_ONE_BESIDE_BUILDS if self.has(Kind.BUILD) else len(shared)
            return shared if booked < min(most, self.most_untimed) else []
        # A linker fills the disk's queue as well, and a node's syncs would wait behind it.
        if self.has(Kind.BUILD):
            return []
        if job.kind is Kind.SOLITARY:
            return [] if self.running[Kind.SOLITARY] else self.cores[:SOLITARY_CORES]
        if len(shared) < min(FEWEST_TIMED_CORES, len(self.cores)):
            return []
        return shared if booked == 0 or booked + job.cores <= len(shared) - SPARE_CORES else []
