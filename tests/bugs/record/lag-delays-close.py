#!/usr/bin/env python3
"""Every packet between nodes is 150 ms late for 2 s, in the grace of a battle. None is lost. CONTROL=1 has no lag."""
import json
import os
import subprocess
import sys
import tempfile

SCENARIO = """
seed = 7
duration_s = 20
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
per_s = 200
[[event]]
kind = "end"
at_s = 12
battles = [1, 1]
"""
LAG = """
[[event]]
kind = "lag"
at_s = 9.5
for_s = 2
delay_ms = 150
"""

with tempfile.TemporaryDirectory() as folder:
    with open(f"{folder}/lag.toml", "w") as file:
        file.write(SCENARIO + ("" if os.environ.get("CONTROL") == "1" else LAG))
    load = ["build/duelcast", "load", f"{folder}/lag.toml", "--local", "--edges", "3", "--report", f"{folder}/report"]
    subprocess.run(load, check=False)
    if not os.path.exists(f"{folder}/report"):
        sys.exit(2)
    with open(f"{folder}/report") as file:
        report = json.load(file)
print(f"the latest close came {report['close_delay_s']} s late, {report['close_delay_excess_s']} s over its limit")
sys.exit(0 if report["close_delay_excess_s"] == 0 and report["promises"]["votes"]["violations"] == 0 else 1)
