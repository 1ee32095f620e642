#!/usr/bin/env python3
"""Builds build-ahead/duelcast, which stands in for the next release: this source, one format ahead."""
import os
import re
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build-ahead"
SOURCE = BUILD / "source"

# Each gains a field. Most lie in the middle of something larger, which a wrong format therefore garbles.
GROWN = {
    # In the message that creates a battle, its log entry, snapshots, the news for edges, and the stored result.
    "BattleSpec": "src/contracts/model/battle.h",
    # In the messages that carry cuts, segments and log entries.
    "Aged": "src/contracts/messages/basics.h",
    "GiftPage": "src/contracts/model/gift.h",
    "MakeCut": "src/stage/state/steps.h",
    "Reel": "src/stage/state/reel.h",
    "ShardBooks": "src/stage/state/shard_state.h",
    "EntryHead": "src/tally/lane_formats.h",
    "SavedLane": "src/tally/lane_formats.h",
}
# The others are not worth compiling twice.
COMMANDS = ["children", "finalize", "inspect", "machine", "node", "status", "up"]


def edit(name: str, pattern: str, replacement: str):
    """The file's time stays, so that a second build compiles only what has changed."""
    path = SOURCE / name
    changed_at = max(path.stat().st_mtime_ns, Path(__file__).stat().st_mtime_ns)
    text, count = re.subn(pattern, replacement, path.read_text(), flags=re.S)
    if count == 0:
        raise SystemExit(f"{name} no longer has {pattern}")
    path.write_text(text)
    os.utime(path, ns=(changed_at, changed_at))


def copy_source():
    shutil.rmtree(SOURCE, ignore_errors=True)
    SOURCE.mkdir(parents=True)
    for name in "cmake", "src", "tools":
        shutil.copytree(ROOT / name, SOURCE / name)
    for name in "bench", "web":
        (SOURCE / name).symlink_to(ROOT / name)
    shutil.copy2(ROOT / "CMakeLists.txt", SOURCE)
    edit("CMakeLists.txt", r"include\(packaging/.*?\)", "")
    edit("cmake/libraries.cmake", r"library\(tools/commands .*?\)", "library(tools/commands app)")
    edit("tools/commands/main.cpp", rf"add_(?!commands|{'|'.join(COMMANDS)})\w+\(app\);", "")
    for path in SOURCE.glob("tools/commands/*"):
        if path.stem not in [*COMMANDS, "commands", "main", "options"]:
            path.unlink()


def move_ahead():
    edit("CMakeLists.txt", r"(project\(duelcast VERSION) \S+", r"\1 99.0.0")
    edit("src/base/format.h", r"Format kFormat = \d+", r"\g<0> + 1")
    edit("src/contracts/model/media.h", r"(kCodecVersions\{.*?(\d+))\}", r"\1, \2 + 1}")
    for struct, name in GROWN.items():
        edit(name, rf"(\nstruct {struct} \{{.*?\n)\}};", r"\1wire::Since<kFormat> since{}; uint32_t ahead = 0;\n};")
        edit(name, "#pragma once\n", r'\g<0>#include "base/wire.h"\n')
    # A client sees this value only if it has come all the way.
    edit("src/edge/api/battles.cpp", r"command::Create command\{.*?;", r"\g<0> command.spec.ahead = 7;")
    edit("src/contracts/protocol/battle_json.cpp", r"void write_settings\(.*?\{", r'\g<0> out["ahead"] = spec.ahead;')


# A failed build must not leave an earlier program to be tested.
(BUILD / "duelcast").unlink(missing_ok=True)
copy_source()
move_ahead()
options = [
    "-DDUELCAST_TESTS=OFF",
    "-DDUELCAST_UNITY=ON",
    "-DCMAKE_BUILD_TYPE=None",
    "-DCMAKE_CXX_FLAGS=-Og -w -DNDEBUG",
]
subprocess.run(["cmake", "-S", SOURCE, "-B", BUILD, "-G", "Ninja", "--log-level=WARNING", *options], check=True)
jobs = os.environ.get("JOBS", str(len(os.sched_getaffinity(0))))
raise SystemExit(subprocess.run(["ninja", "--quiet", "-C", BUILD, "-j", jobs, "duelcast"]).returncode)
