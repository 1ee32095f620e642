"""Eight battles with 2,000 gifts a second end together while four go on, on disks that write 150 kB/s."""
import json
import os
import subprocess
import sys
import tempfile

SCENARIO = """
seed = 1
duration_s = 30
media = {{ profile = "thin", mix_cpu_ms = 0.2 }}
battles = {{ count = 12, length_s = 80_000, timed_share = 0 }}
viewers = {{ count = 120, switches_per_s = 2 }}
votes = {{ per_s = 2000, gift_share = {gift_share} }}
"""
ENDS = """
[[event]]
kind = "end"
at_s = 20
battles = [1, 8]
"""
ALONE = ["unshare", "--net", "--map-root-user", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def play(measure, gifts, ends=True):
    """Gives that number of the load report."""
    scenario = SCENARIO.format(gift_share=int(gifts)) + (ENDS if ends else "")
    with tempfile.TemporaryDirectory() as folder:
        for name, text in (("ends.toml", scenario), ("limits", "1 150000 0")):
            with open(f"{folder}/{name}", "w") as file:
                file.write(text)
        library = f"{folder}/slow.so"
        subprocess.run(
            ["c++", "-std=c++20", "-shared", "-fPIC", "bench/hiccups/slow_node.cpp", "-o", library], check=False
        )
        slow = ["env", f"SLOW_LIMITS={folder}/limits", f"SLOW_USED={os.devnull}", f"LD_PRELOAD={library}"]
        load = ["build/duelcast", "load", f"{folder}/ends.toml", "--local", "--report", f"{folder}/report"]
        try:
            os.stat(library)
            subprocess.run([*ALONE, *slow, *load], check=False)
            with open(f"{folder}/report") as file:
                return json.load(file)[measure]
        except (OSError, KeyError, ValueError) as error:
            print(f"could not be run: {error}")
            sys.exit(2)
