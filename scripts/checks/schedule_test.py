"""Plays random jobs through the schedule, on machines of every size."""

import heapq
import random
import unittest

from job import Job, Kind
from schedule import SPARE_CORES, Schedule
from weights import RECORDED_GAUGE_S, Weights


def play(jobs, core_count: int, on_start=lambda schedule, job: None) -> dict[Job, float]:
    """When each job ends, if each takes its `seconds`."""
    schedule = Schedule(list(range(100, 100 + core_count)), most_untimed=core_count)
    schedule.add(jobs)
    now, running, ends = 0.0, [], {}
    while any(map(schedule.has, Kind)):
        while start := schedule.next():
            on_start(schedule, start[0])
            heapq.heappush(running, (now + start[0].seconds, id(start[0]), start[0]))
        now, _, job = heapq.heappop(running)
        ends[job] = now
        schedule.end(job)
        schedule.add(job.then())
    return ends


def some(kind: Kind, count: int, seconds: float, cores: float = 1) -> list[Job]:
    return [Job("", kind, [], seconds, cores) for _ in range(count)]


class ScheduleTest(unittest.TestCase):
    def test_a_slower_processor_books_more_cores_and_a_faster_one_no_fewer(self):
        for name in "bugs:pages/far-host-sends-least.mjs", "bugs:one-that-was-never-measured":
            faster, recorded, slower = (
                Weights(times * RECORDED_GAUGE_S).apply(Job(name, Kind.TIMED, [], 60, 2)).cores for times in (0.5, 1, 3)
            )
            self.assertEqual(faster, recorded)
            self.assertAlmostEqual(slower, 3 * recorded)

    def check_cores(self, schedule: Schedule, started: Job):
        builds, timed, solitary, untimed = schedule.running.values()
        self.assertFalse(builds and (timed or solitary))
        for job, own in solitary.items():
            others = [cores for other, cores in (timed | solitary | untimed).items() if other is not job]
            self.assertFalse(set(own) & set().union(*others))
        for cores in timed.values():
            self.assertGreaterEqual(len(cores), min(8, len(schedule.cores)))
        if started in timed and len(timed) > 1:
            self.assertLessEqual(sum(job.cores for job in timed), len(timed[started]) - SPARE_CORES)

    def test_every_job_runs_and_no_timed_one_is_crowded(self):
        for core_count in range(1, 65):
            draw = random.Random(core_count)
            kinds = draw.choices([Kind.TIMED, Kind.SOLITARY, Kind.UNTIMED], [draw.random(), 0.02, draw.random()], k=200)
            jobs = [Job("", kind, [], draw.expovariate(1 / 30), draw.choice([1, 1, 2, 3.5, 40])) for kind in kinds]
            first = [job for job in jobs[:60] if job.kind is Kind.UNTIMED]
            builds = [
                Job("", Kind.BUILD, [], 100, then=lambda: jobs[60:130]),
                Job("", Kind.BUILD, [], 150, then=lambda: jobs[130:]),
            ]
            with self.subTest(cores=core_count):
                ends = play(first + builds, core_count, self.check_cores)
                self.assertEqual(set(ends), {*first, *builds, *jobs[60:]})

    def test_the_longest_go_first(self):
        jobs = some(Kind.UNTIMED, 31 * 10, seconds=10) + some(Kind.UNTIMED, 1, seconds=100)
        self.assertEqual(max(play(jobs, 32).values()), 100)

    def test_untimed_jobs_hold_no_timed_one_up(self):
        jobs = some(Kind.TIMED, 60, seconds=10) + some(Kind.UNTIMED, 64, seconds=10)
        self.assertEqual(max(play(jobs, 32).values()), 20)

    def test_few_untimed_jobs_run_beside_a_build(self):
        ends = play(some(Kind.BUILD, 1, seconds=10) + some(Kind.UNTIMED, 32, seconds=20), 32)
        self.assertEqual(list(ends.values()).count(20), 4)

    def test_the_solitary_jobs_give_their_cores_back(self):
        jobs = some(Kind.SOLITARY, 2, seconds=4) + some(Kind.TIMED, 26 + 30, seconds=10)
        self.assertEqual(max(play(jobs, 32).values()), 20)


if __name__ == "__main__":
    unittest.main()
