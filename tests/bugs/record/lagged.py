"""Plays a scenario with a lag between nodes, and judges its timed closes. CONTROL=1 leaves the lag out."""
import rig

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
    scenario += "" if rig.CONTROL else LAG.format(**lag)

    def story(folder):
        report = rig.report_of(folder, scenario, "--edges", "3")
        if report["promises"]["votes"]["violations"] > 0:
            return False, "the promise of votes is broken"
        late, excess = report["close_delay_s"], report["close_delay_excess_s"]
        return excess == 0, f"the latest close came {late} s late, {excess} s over its limit"

    rig.play(story)
