#!/usr/bin/env python3
"""A stage is restored from before a battle's close, and before the take-down that followed. CONTROL=1 only restarts it."""
import shutil
from rig import CONTROL, main, sh


def case(fleet):
    fleet.plan(size=1)
    fleet.up()
    (stage,) = fleet.stages
    battle = fleet.battle(result_s=600)
    stage.stop()
    sh("cp", "-a", stage.folder, f"{stage.data}.backup")
    stage.start()
    fleet.settle()
    fleet.gifts(battle, 10)
    fleet.final(battle, "close")
    fleet.insist("GET", f"battles/{battle}/gifts")
    fleet.insist("POST", f"battles/{battle}/take-down")
    stage.stop()
    if not CONTROL:
        shutil.rmtree(stage.folder)
        sh("cp", "-a", f"{stage.data}.backup", stage.folder)
    stage.start()
    down = fleet.await_final(battle).get("taken_down")
    return bool(down), f"it is {'' if down else 'not '}taken down"


main(case)
