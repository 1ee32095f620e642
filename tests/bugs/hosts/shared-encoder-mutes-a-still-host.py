#!/usr/bin/env python3
"""An RTMP host is in three lobbies. Her picture stands still, as a shared screen does, and her voice goes on. A fourth lobby
seats her and is started. She must be on air in that running battle. CONTROL=1: two lobbies before it."""
import time
import air, rtmp
from rig import CONTROL, CannotRun, main, need, wait


def case(fleet):
    (node,) = air.start(fleet)
    tags = rtmp.tags_of(air.PLAIN.replace("-re ", ""), 25)
    sender = rtmp.Sender(node, fleet.token("host", "--room", "room-1", "--host", "ana"))
    began = time.monotonic()
    sender.play([tag for tag in tags if tag[0] == rtmp.SOUND or tag[1] < 6000])
    lobbies = [air.battle(fleet, start="manual") for _ in range(2 if CONTROL else 3)]
    need(lambda: all(air.feeding(fleet, lobby) for lobby in lobbies), "she is on air in the lobbies", 6)
    time.sleep(max(0, began + 7 - time.monotonic()))
    battle = air.battle(fleet, start="manual")
    time.sleep(1.5)
    fleet.insist("POST", f"battles/{battle}/start")
    if not air.feeding(fleet, lobbies[0]):
        raise CannotRun("she has left the first lobby")
    for lobby in lobbies:
        fleet.insist("POST", f"battles/{lobby}/end")
    on_air = wait(lambda: air.feeding(fleet, battle), 10)
    return (
        on_air,
        f"10 s after the start of her only battle, she is on air: {on_air}, and connected: {not sender.closed}",
    )


main(case)
