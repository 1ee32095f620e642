#!/usr/bin/env python3
"""The manual's example back end plays round after round. The operator drains the stage cell of the next round's ID.
The second round must begin, as the first one's `next`. CONTROL=1 drains nothing."""
import os, re, secrets, subprocess
from rig import CONTROL, main, need, wait


def case(fleet):
    fleet.plan_on(
        2, "--cell-size", 1, "--stage-cells", 2, "--shards", 1, "--lanes", 1, "--edges", 1, "--relays", 1, "--mixers", 1
    )
    key_id, secret = re.search(r'token_keys.*?id = "(.*?)".*?secret = "(.*?)"', fleet.text(), re.S).groups()
    fleet.rewrite(fleet.text() + '\n[webhook]\nurl = "http://127.0.0.1:8080/"\nsecret = "try-it"\n')
    fleet.up()
    settings = dict(
        EDGES="http://%s:%d" % fleet.edge(),
        PLATFORM_KEY=fleet.key,
        WEBHOOK_SECRET="try-it",
        TOKEN_KEY_ID=key_id,
        TOKEN_SECRET=secret,
        VOTING_S="3600",
        RESULT_S="6",
    )
    log = open(f"{fleet.folder}/example.log", "w")
    subprocess.Popen(
        ["node", "--import", "tsx", "examples/backend/main.ts"], env=os.environ | settings, stdout=log, stderr=log
    )
    said = lambda: open(log.name).read()
    first = need(lambda: re.search(r"Round 1 is battle (\w+)", said()), "the example runs", 15)[1]
    stage = need(lambda: [node for node in fleet.stages if node.metric("stage_battles")], "a stage has it")[0]
    following = fleet.insist("GET", f"battles/{first}")["next"]
    if following[:8] != first[:8]:  # An ID begins with its cell's epoch.
        (stage,) = set(fleet.stages) - {stage}
    if not CONTROL:
        fleet.edit("--drain", f"cell:{stage.entry['cell']}")
        sibling = lambda: f"battles/{following[:-8]}{secrets.token_hex(4)}"
        need(lambda: fleet.api("PUT", sibling(), {"hosts": [{"id": "a"}, {"id": "b"}]})[0] == 409, "the cell drains")
    fleet.insist("POST", f"battles/{first}/close")
    second = wait(lambda: re.search(r"Round 2 is battle (\w+)", said()), 22)
    if not second:
        return False, f"no round 2 after {said().count('is draining')} refusals"
    named = fleet.insist("GET", f"battles/{first}")["next"]
    return named == second[1], f"round 2 is {second[1]}, and round 1 named {following} and then {named}"


main(case)
