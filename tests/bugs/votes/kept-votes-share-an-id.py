#!/usr/bin/env python3
"""Two viewers vote once under one ID, which a limit on free votes allows. The stage is away, so their edge keeps the votes."""
import base64, hmac, json, signal, time, tomllib
from concurrent.futures import ThreadPoolExecutor
from rig import CONTROL, main, wait


def viewer_token(fleet, battle, sub):
    def encoded(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    key = tomllib.loads(fleet.text())["secrets"]["token_keys"][0]
    claims = {"role": "viewer", "battle": battle, "sub": sub, "exp": int(time.time()) + 3600}
    signed = b".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "HS256", "kid": key["id"]}, claims))
    return (signed + b"." + encoded(hmac.digest(key["secret"].encode(), signed, "sha256"))).decode()


def case(fleet):
    fleet.plan(1, edges=2)
    fleet.up()
    battle = fleet.battle(free_votes_per_viewer=1)

    def vote(sub):
        body = {"id": (sub if CONTROL else "1") * 32, "host": "a"}
        headers = {"Authorization": f"Bearer {viewer_token(fleet, battle, sub)}"}
        return fleet.api("POST", f"battles/{battle}/votes?visit={battle}", body, edge=1, timeout=15, headers=headers)[0]

    stage = fleet.stages[0].process
    stage.send_signal(signal.SIGSTOP)
    statuses = list(ThreadPoolExecutor().map(vote, "12"))
    stage.send_signal(signal.SIGCONT)
    wait(lambda: fleet.insist("GET", f"battles/{battle}")["hosts"][0]["points"] == 2, 5)
    points = fleet.final(battle)["hosts"][0]["points"]
    return statuses == [503, 503] and points == 2, f"they were answered {statuses}, and the final has {points}"


main(case)
