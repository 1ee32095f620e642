"""Hosts with OBS's settings on real nodes, in turn with an earlier release."""
import argparse
import json
import math
import os
import random
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median

import films
from rig import need, say, sh, wait
from show import HOSTS, Show

# 20 viewers with the tastes of peak.toml, by focus and size.
AUDIENCE = {
    (0, 2): 6,
    (0, 1): 2,
    (0, 3): 1,
    (0, 0): 1,
    (0, 6): 1,
    (1, 2): 3,
    (1, 1): 1,
    (2, 2): 2,
    (3, 2): 2,
    (7, 2): 1,
}
# More than any measured slope. It is charged for more bits, and never paid for fewer.
DB_FOR_TWICE_THE_BITS = 4


def tool(*words):
    return json.loads(sh(options.tool, *words).stdout)


def play(program, groups, **more):
    sent = [f"{options.films}/sent{seat}-{groups[seat % len(groups)]}.flv" for seat in range(HOSTS)]
    return Show(program, tempfile.mkdtemp(), sent, by_srt=options.srt, **more)


def record(show):
    """The PSNR and the bitrate of each layout."""
    names = [tool("layout", *layout)["name"] for layout in AUDIENCE]
    file = f"{show.fleet.folder}/{{}}.mp4".format
    command = [show.fleet.program, "record", show.battle, "--fleet", show.fleet.file, "--layout"]
    recorders = [subprocess.Popen([*command, name, file(name)], stdout=subprocess.DEVNULL) for name in names]
    # All of the films, so that it does not matter where they are.
    time.sleep(14)
    for recorder in recorders:
        recorder.send_signal(signal.SIGINT)
        recorder.wait()
    cameras = [f"{options.films}/camera{seat}.yuv" for seat in range(HOSTS)]
    return lambda: list(ThreadPoolExecutor(4).map(lambda name: tool("psnr", file(name), name, *cameras), names))


def costs(program, peak):
    with play(program, films.GROUPS) as show:
        time.sleep(2)
        idle = show.cores(5)
        show.begin()
        unwatched = show.cores(10)
        show.admit([layout for layout, viewers in AUDIENCE.items() for _ in range(viewers)])
        time.sleep(6)
        tail = show.cores(20)
        judge = record(show)
    pixels = {layout: tool("layout", *layout)["pixels"] for layout in AUDIENCE}
    run = {
        "idle_ingest": idle["ingest"] / HOSTS,
        "ingest": tail["ingest"] / HOSTS,
        "unwatched": sum(unwatched.values()),
        "tail": sum(tail.values()),
        "peak": peak["feeds"] * tail["ingest"] / HOSTS
        + peak["watched_feeds"] * tail["decoders"] / HOSTS
        + peak["pixels"] * tail["mixer"] / sum(pixels.values()),
    }
    say(
        program,
        *({key: round(value, 4) for key, value in each.items()} for each in (run, unwatched, tail)),
    )
    return run | {"layouts": judge()}


def gain_db(earlier, now):
    more_bits = max(1, now["bits_per_s"] / earlier["bits_per_s"])
    return now["psnr_db"] - earlier["psnr_db"] - DB_FOR_TWICE_THE_BITS * math.log2(more_bits)


def compare_costs():
    peak, report = tool("peak"), {}
    rounds = [(costs(options.earlier, peak), costs(options.program, peak)) for _ in range(options.rounds)]
    for key in ("idle_ingest", "ingest", "unwatched", "tail", "peak"):
        ratios = [now[key] / earlier[key] for earlier, now in rounds]
        report[f"{key}_cores_ratio"], report[f"{key}_cores_worst_ratio"] = median(ratios), max(ratios)
        report[f"{key}_cores"] = median(now[key] for _, now in rounds)
        report[f"earlier_{key}_cores"] = median(earlier[key] for earlier, _ in rounds)
    gains = [list(map(gain_db, earlier["layouts"], now["layouts"])) for earlier, now in rounds]
    say("each layout's gain in dB", [[round(gain, 2) for gain in each] for each in gains])
    return report | {"psnr_gain_db": median(map(median, gains)), "psnr_worst_gain_db": min(map(median, gains))}


def first_viewers_wait(show):
    need(lambda: not any(mixer.metric("mixer_battles") for mixer in show.mixers), "no mixer follows the battle")
    # Until its decoders have gone too.
    time.sleep(random.uniform(4, 6))
    viewer = show.admit([(0, 2)])
    need(lambda: viewer.pictures, "the first viewer has a picture")
    show.dismiss()
    return viewer.pictures[0] - viewer.joined


def wait_after_a_death(show):
    """From the death of the battle's mixer to the next picture of the last of its viewers."""
    time.sleep(random.uniform(6, 10))
    before = [mixer.metric("segments_mixed_total") for mixer in show.mixers]
    time.sleep(1)
    busiest = max(zip(show.mixers, before), key=lambda each: each[0].metric("segments_mixed_total") - each[1])[0]
    killed = time.monotonic()
    busiest.kill()
    time.sleep(4)
    times = [[killed, *(at for at in viewer.pictures if at > killed), time.monotonic()] for viewer in show.viewers]
    busiest.start()
    wait(busiest.ready, 10)
    return max(later - earlier for each in times for earlier, later in zip(each, each[1:]))


def cold_waits(group):
    with play(options.program, [group], mixers=2) as show:
        show.begin()
        joins = [first_viewers_wait(show) for _ in range(options.tries)]
        show.admit([(0, 2), (0, 2), (0, 1)])
        deaths = [wait_after_a_death(show) for _ in range(options.tries)]
        counts = [show.ingest.metric(f"ingest_chunks_{how}_total") for how in ("passed", "transcoded")]
    say(f"a keyframe every {group} frames:", *([round(s, 2) for s in sorted(each)] for each in (joins, deaths)), counts)
    return max(joins + deaths)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("parts", nargs="*", help="costs, cold or both")
parser.add_argument("--earlier", type=os.path.abspath, default="build-released/build/duelcast")
parser.add_argument("--program", type=os.path.abspath, default="build/duelcast")
parser.add_argument("--tool", default="build/feeds_bench")
parser.add_argument("--footage", nargs=HOSTS, default=films.SAMPLES, help="any four films")
parser.add_argument("--films", help="a folder that keeps what is made of those")
parser.add_argument("--srt", action="store_true", help="in place of RTMP")
parser.add_argument("--rounds", type=int, default=3)
parser.add_argument("--tries", type=int, default=8, help="of each cold start")
options = parser.parse_args()
if not set(options.parts) <= {"costs", "cold"}:
    parser.error("the parts are costs and cold")
options.films = options.films or tempfile.mkdtemp()
os.makedirs(options.films, exist_ok=True)
if not os.listdir(options.films):
    films.make(options.films, options.footage)
report = compare_costs() if "costs" in (options.parts or ["costs"]) else {}
if "cold" in (options.parts or ["cold"]):
    report["cold_picture_s"], report["long_groups_cold_picture_s"] = map(cold_waits, films.GROUPS)
print(json.dumps({key: round(value, 4) for key, value in report.items()}))
