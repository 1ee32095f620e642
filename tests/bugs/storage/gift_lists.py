"""Eight battles with 2,000 gifts a second end together while four go on, on disks that write 150 kB/s."""
import os
from rig import report_of, sh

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


def report(folder, gifts, ends=True):
    with open(f"{folder}/limits", "w") as file:
        file.write("1 150000 0")
    library = f"{folder}/slow.so"
    sh("c++", "-std=c++20", "-shared", "-fPIC", "bench/hiccups/slow_node.cpp", "-o", library)
    slow = ["env", f"SLOW_LIMITS={folder}/limits", f"SLOW_USED={os.devnull}", f"LD_PRELOAD={library}"]
    return report_of(folder, SCENARIO.format(gift_share=int(gifts)) + (ENDS if ends else ""), prefix=slow)
