#!/usr/bin/env python3
"""A host sends RTMP to one ingest node's address, and her encoder dials it again as OBS does. She is in a running battle, and a lobby
for later waits in another stage cell. Her node loses its way to the lobby's cell only. She must stay on air in the running battle.
CONTROL=1: the same cut, and no lobby."""
import time
import air
from rig import CONTROL, drop, main, need, wait


def case(fleet):
    fleet.plan_on(
        4, *"--cell-size 1 --stage-cells 2 --shards 1 --lanes 1 --edges 1 --relays 1 --mixers 1 --ingests 2".split()
    )
    fleet.up()
    battle = air.battle(fleet)
    (far,) = [node.entry for node in fleet.stages if not node.metric("stage_battles")]
    lobby = need(
        lambda: (id := fleet.insist("POST", "battle-ids")["id"])[:8] != battle[:8] and id, "the other cell gives an ID"
    )
    if not CONTROL:
        fleet.insist("PUT", f"battles/{lobby}", {"hosts": air.HOSTS, "media": {"codec": "h264"}, "start": "manual"})
    node = next(
        each for each in fleet.nodes.values() if each.role == "ingest" and each.entry["address"] != far["address"]
    )
    dials, key = [], fleet.token("host", "--room", "room-1", "--host", "ana")

    def on_air():
        if not dials or dials[-1].poll() is not None:
            time.sleep(2 if dials else 0)  # OBS's first delay
            dials.append(air.ffmpeg(f"{air.PLAIN} -f flv {air.rtmp(node, key)}"))
        return air.feeding(fleet, battle)

    need(on_air, "the host is on air")
    time.sleep(2)
    here, there = node.entry["address"], far["address"]
    drop(
        f"ip saddr {here} ip daddr {there} tcp dport {far['link_port']}",
        f"ip saddr {there} ip daddr {here} tcp dport {node.entry['link_port']}",
    )
    end, looks = time.monotonic() + 12, []
    while time.monotonic() < end:
        looks.append(on_air())
        time.sleep(0.1)
    drops = sum(was and not now for was, now in zip(looks, looks[1:]))
    if len(dials) > 1 or drops:
        return (
            False,
            f"in 12 s she was disconnected {len(dials) - 1} times, and left the running battle's `feeding` {drops} times",
        )
    fleet.insist("POST", f"battles/{battle}/close")
    freed = CONTROL or wait(lambda: dials[0].poll() is not None, 10)
    return freed, f"she finished the voting, and was {'' if freed else 'not '}free to go to another node then"


main(case)
