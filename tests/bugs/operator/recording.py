"""A recorder whose next battle is on a stage with another clock."""
import subprocess, time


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
    words = ["record", "--fleet", fleet.file, first, f"{fleet.folder}/a.mp4", "--layout", "grid.portrait0"]
    recorder = subprocess.Popen([fleet.program, *words], stdout=subprocess.PIPE, text=True)
    recorder.stdout.readline()
    time.sleep(2)
    return recorder, first, second
