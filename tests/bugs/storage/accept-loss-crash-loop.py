#!/usr/bin/env python3
"""One bit flips in the entry that follows a stage's snapshot, in a cell of one. Does the runbook bring the node back?"""
import glob, re, struct
from rig import CONTROL, main, need, say, wait


def entries(file):
    """Gives each entry's index and place, by the format in src/runtime/log/README.md."""
    data, at = open(file, "rb").read(), 0
    while at + 16 < len(data):
        head, body = struct.unpack_from("<II", data, at + 8)
        if data[at + 16] == 2:
            _term, previous = re.match(
                rb"([\x80-\xff]*.)([\x80-\xff]*.)", data[at + 19 : at + 16 + head], re.S
            ).groups()
            yield 1 + sum((byte & 127) << 7 * n for n, byte in enumerate(previous)), at
        at += 16 + head + body


def case(fleet):
    fleet.plan(size=1, cut_window_s=3, log_snapshot_bytes=4096)
    fleet.up()
    stage, battle = fleet.stages[0], fleet.battle()
    need(
        lambda: fleet.api("GET", f"battles/{battle}") and stage.metric("log_snapshots_saved_total"),
        "a snapshot is saved",
        60,
    )
    stage.kill()
    base, last = map(
        int,
        re.search(
            r"at index (\d+), then \d+ entries up to index (\d+)", fleet.tool("inspect", stage.folder).stdout
        ).groups(),
    )
    wanted = last - 1 if CONTROL else base + 1
    file, place = next(
        (file, at)
        for file in sorted(glob.glob(f"{stage.folder}/wal-*"))
        for index, at in entries(file)
        if index == wanted
    )
    with open(file, "r+b") as damaged:
        damaged.seek(place)
        byte = damaged.read(1)[0]
        damaged.seek(place)
        damaged.write(bytes([byte ^ 1]))
    say(f"the snapshot is at {base}, the log ends at {last}, and entry {wanted} is damaged")
    stage.start()
    need(lambda: "have lost entries" in fleet.status().stdout, "`status` says that the disks have lost entries")
    stage.stop()
    say(fleet.tool("inspect", "--accept-loss", stage.folder).stdout.splitlines()[0])
    codes = []
    for _ in range(3):
        stage.start()
        wait(lambda: stage.process.poll() is not None, 3)
        codes.append(stage.process.poll())
        stage.kill()
    return (
        codes == [None] * 3,
        f"in three starts after --accept-loss the node ended with {codes} (None: it runs; -11: SIGSEGV)",
    )


main(case)
