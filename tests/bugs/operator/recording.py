"""Recorders that follow one battle into the next."""
import re, signal, subprocess, time
from rig import need


def start_recorder(fleet, battle):
    words = ["record", "--fleet", fleet.file, battle, f"{fleet.folder}/a.mp4", "--layout", "grid.portrait0"]
    recorder = subprocess.Popen([fleet.program, *words], stdout=subprocess.PIPE, text=True)
    recorder.stdout.readline()
    time.sleep(2)
    return recorder


def end(fleet, battle, **rest):
    fleet.insist("POST", f"battles/{battle}/end", rest)
    need(lambda: fleet.insist("GET", f"battles/{battle}")["phase"] == "ended", "the battle has ended")


def seconds_of(fleet, battle):
    copy = fleet.insist("GET", f"battles/{battle}")
    return (copy["newest_index"] or 0) * copy["media"]["segment_ms"] / 1000


def check_hand_over(fleet, recorder, short, last, in_the_pause, clocks_differ=False):
    """The recorder is paused, and `short` hands over to `last`. The file must be as long as the audience has seen those two.
    If the stages' clocks differ, the last line says whether the recorder has at least named all that it left out."""
    time.sleep(1)
    if in_the_pause:
        end(fleet, short, next=last)
        began = seconds_of(fleet, last)
    time.sleep(7)
    recorder.send_signal(signal.SIGCONT)
    if not in_the_pause:
        end(fleet, short, next=last)
        began = seconds_of(fleet, last)
    next(line for line in recorder.stdout if last in line)
    time.sleep(1)
    seen = seconds_of(fleet, last) - began + seconds_of(fleet, short)
    end(fleet, last)
    said = recorder.stdout.read()
    wrote = float(re.search(r"Wrote ([\d.]+) s", said)[1])
    gaps = re.findall(r"Segments (\d+) to (\d+) were left out", said) if clocks_differ else []
    segment_s = fleet.insist("GET", f"battles/{last}")["media"]["segment_ms"] / 1000
    named = sum(int(to) + 1 - int(first) for first, to in gaps) * segment_s
    saw = f"the audience saw {seen} s after the first battle, and the whole file has {wrote} s"
    return (
        wrote >= seen,
        f"{saw}. {named} s are named as left out, which {'covers' if wrote + named >= seen else 'hides'} the rest",
    )


def record_on_two_stages(fleet, seconds_ahead):
    """One stage's clock is off. Gives the running recorder, its battle, and a lobby on the stage whose clock is earlier."""
    fleet.plan_on(2, *"--cell-size 1 --stage-cells 2 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 1".split())
    fleet.stages[1].wrong_clock(seconds_ahead)
    fleet.up()
    by_cell = {}
    while len(by_cell) < 2:
        id = fleet.battle(media={"codec": "h264", "fps": 4}, start="manual", result_s=1)
        by_cell[id[:8]] = id
    second, first = sorted(by_cell.values(), key=lambda id: fleet.insist("GET", f"battles/{id}")["created_ms"])
    return start_recorder(fleet, first), first, second
