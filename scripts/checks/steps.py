"""The jobs of each step. A job's `seconds` and `cores` here are what it gets until it has been measured."""

import json
import math
import re
import subprocess
from functools import partial
from pathlib import Path

from job import Job, Kind

STEPS = ("plain", "clients", "sanitized", "long", "bugs", "upgrade", "simulated", "spec", "lint")
SANITIZED_STEPS = {"sanitized", "long", "simulated"}
# Builds share the compilers by their CPU minutes, so that they end together.
BUILD_WORK = {"sanitized": 48, "plain": 52, "program": 23, "ahead": 13, "released": 23}
# Huge pages for their memory: see journal/build-time.md.
FASTER_COMPILERS = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
# A test with any other property is left to CTest, which takes longer to start than most tests run.
SIMPLE_PROPERTIES = {"COST", "ENVIRONMENT", "LABELS", "PROCESSORS", "SKIP_REGULAR_EXPRESSION", "WORKING_DIRECTORY"}
SOLITARY_CASES = {
    # It gauges its cores, and would take crowded ones for slow.
    "api/proxy-restart-under-a-crowd.mjs",
    "pages/old-chunk-stops-host.mjs",
    "record/large-audience-hides-a-lost-edge.mjs",
    "record/rolling-restarts-force-close.mjs",
    "record/two-edges-movers-force-close.mjs",
}


def lines_of(*command: str) -> list[str]:
    return subprocess.check_output(command, text=True).splitlines()


def first_jobs(steps: set[str], compilers: int):
    builds = []
    if "plain" in steps:
        builds.append(("plain", ["scripts/checks/build", "build"], jobs_of_plain_build))
    elif steps & {"clients", "bugs", "upgrade"}:
        builds.append(("program", ["scripts/build"], program_tests))
    if steps & SANITIZED_STEPS:
        command = ["scripts/checks/build", "build-asan", "-DDUELCAST_SANITIZE=ON"]
        builds.append(("sanitized", command, partial(cpp_tests, "build-asan")))
    if steps & {"bugs", "upgrade"}:
        builds.append(("ahead", ["tests/formats/build-ahead.py"], tuple))
    if "upgrade" in steps:
        builds.append(("released", ["tests/formats/build-released"], tuple))
    for name, command, then in builds:
        share = BUILD_WORK[name] / sum(BUILD_WORK[build[0]] for build in builds)
        settings = {"JOBS": str(math.ceil(share * compilers)), **FASTER_COMPILERS}
        yield Job(f"build:{name}", Kind.BUILD, command, seconds=0, environment=settings, limit_s=math.inf, then=then)
    if "spec" in steps:
        for check in lines_of("spec/run", "--list"):
            yield Job(f"spec:{check.replace(' ', ',')}", Kind.UNTIMED, ["spec/run", *check.split()], seconds=4)
    if "lint" in steps:
        yield from lints()


def lints():
    """They are many and short, so they come last and fill every core until the end."""
    yield Job("lint:scripts", Kind.UNTIMED, ["scripts/checks/lint", "--scripts"], seconds=60)
    for file in lines_of("scripts/checks/lint", "--list"):
        seconds = 1 if file.endswith(".h") else 3 if file.startswith("tests/") else 2
        yield Job(f"lint:{file}", Kind.UNTIMED, ["scripts/checks/lint", file], seconds, environment=FASTER_COMPILERS)


def jobs_of_plain_build():
    yield from cpp_tests("build")
    yield from program_tests()


def program_tests():
    """The tests of build/duelcast that are written in other languages."""
    if not Path("build/duelcast").exists():
        return
    for file in [*Path("tests").glob("*/*.test.js"), *Path("tests").glob("*/*.test.ts")]:
        command = ["node", "--import", "tsx", "--test", "--test-reporter=spec", str(file)]
        # The auditor plays several runs at once.
        seconds, cores = (200, 10) if file.parent.name == "auditor" else (60, 4)
        yield Job(f"clients:{file.relative_to('tests')}", Kind.TIMED, command, seconds, cores, limit_s=1800)
    checker = ["node", "tests/checker/run.mjs", "minority"]
    yield Job("clients:checker", Kind.TIMED, checker, seconds=100, cores=3, environment={"SECONDS_OF_LOAD": "30"})
    for case in lines_of("tests/bugs/run", "--list"):
        kind = Kind.SOLITARY if case in SOLITARY_CASES else Kind.TIMED
        yield Job(f"bugs:{case}", kind, ["tests/bugs/run", case], seconds=60, cores=2)
    audit = "node --import tsx tests/auditor/main.ts --faults upgrade --seed 1 --seconds 16 --viewers 30"
    yield Job("upgrade:audit", Kind.TIMED, audit.split(), seconds=100, cores=3)
    released = {"DUELCAST": "build-released/build/duelcast", "DUELCAST_AHEAD": "build/duelcast"}
    yield Job("upgrade:from-released", Kind.TIMED, audit.split(), seconds=100, cores=3, environment=released)


def cpp_tests(build: str):
    listing = Path(build, "tests.json")
    for test in json.loads(listing.read_text())["tests"] if listing.exists() else []:
        properties = {each["name"]: each["value"] for each in test.get("properties", [])}
        if properties.get("DISABLED"):
            continue
        labels = properties.get("LABELS", [])
        folder = next((label for label in labels if label != "long"), "other")
        step = "long" if "long" in labels else "simulated" if folder == "sim" else "sanitized"
        cores = properties.get("PROCESSORS", 1)
        job = Job(
            f"{'plain' if build == 'build' else step}:{folder}/{test['name']}",
            # tests/CMakeLists.txt gives a second core to those in real time.
            Kind.TIMED if cores > 1 and folder != "sim" else Kind.UNTIMED,
            ["ctest", "--test-dir", build, "--output-on-failure", "--no-tests=error"],
            seconds=properties.get("COST", 4),
            cores=cores,
            environment={"UBSAN_OPTIONS": "print_stacktrace=1"},
        )
        if "command" in test and properties.keys() <= SIMPLE_PROPERTIES:
            job.command = test["command"]
            job.folder = properties["WORKING_DIRECTORY"]
            job.environment.update(setting.split("=", 1) for setting in properties.get("ENVIRONMENT", []))
        else:
            job.command += ["--tests-regex", f"^{re.escape(test['name'])}$"]
        yield job
