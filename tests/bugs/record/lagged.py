"""Plays a scenario with a lag between nodes, and judges its timed closes. CONTROL=1 leaves the lag out."""
import json
import os
import subprocess
import sys
import tempfile

SCENARIO = """
seed = 7
duration_s = {duration_s}
[media]
profile = "thin"
mix_cpu_ms = 0.2
[battles]
count = 4
timed_share = 1
[viewers]
count = 1500
switches_per_s = 5
[votes]
per_s = {votes_per_s}
"""
END = """
[[event]]
kind = "end"
at_s = {0}
battles = [{1}, {1}]
"""
LAG = """
[[event]]
kind = "lag"
at_s = {at_s}
for_s = {for_s}
delay_ms = {delay_ms}
"""


def play(votes_per_s, ends_at_s, **lag):
    scenario = SCENARIO.format(duration_s=max(ends_at_s) + 8, votes_per_s=votes_per_s)
    scenario += "".join(END.format(at_s, rank) for rank, at_s in enumerate(ends_at_s, 1))
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/lag.toml", "w") as file:
            file.write(scenario + ("" if os.environ.get("CONTROL") == "1" else LAG.format(**lag)))
        options = ["--local", "--edges", "3", "--report", f"{folder}/report"]
        subprocess.run(["build/duelcast", "load", f"{folder}/lag.toml", *options], check=False)
        if not os.path.exists(f"{folder}/report"):
            sys.exit(2)
        with open(f"{folder}/report") as file:
            report = json.load(file)
    if report["promises"]["votes"]["violations"] > 0:
        print("the promise of votes is broken")
        sys.exit(1)
    print(f"the latest close came {report['close_delay_s']} s late, {report['close_delay_excess_s']} s over its limit")
    sys.exit(0 if report["close_delay_excess_s"] == 0 else 1)
