#!/usr/bin/env python3
"""The manual's example back end, in a fleet whose `feeds_url` also reaches it. Ana goes on air, and Bo then wins by a gift.
The example must report Bo's win. CONTROL=1: no feeds_url."""
import os, re, subprocess
from rig import CONTROL, main, need


def case(fleet):
    fleet.plan(size=1)
    key_id, secret = re.search(r'token_keys.*?id = "(.*?)".*?secret = "(.*?)"', fleet.text(), re.S).groups()
    feeds = "" if CONTROL else 'feeds_url = "http://127.0.0.1:8080/feeds"\n'
    fleet.rewrite(fleet.text() + f'\n[webhook]\nurl = "http://127.0.0.1:8080/"\nsecret = "try-it"\n{feeds}')
    fleet.up()
    settings = dict(EDGES="http://%s:%d" % fleet.edge(), PLATFORM_KEY=fleet.key, WEBHOOK_SECRET="try-it")
    settings.update(TOKEN_KEY_ID=key_id, TOKEN_SECRET=secret, VOTING_S="3600")
    log = open(f"{fleet.folder}/example.log", "w")
    subprocess.Popen(
        ["node", "--import", "tsx", "examples/backend/main.ts"], env=os.environ | settings, stdout=log, stderr=log
    )
    said = lambda: open(log.name).read()
    battle = need(lambda: re.search(r"Round 1 is battle (\w+)", said()), "the example runs", 15)[1]
    subprocess.Popen([fleet.program, "host", battle, "--as", "ana", "--fleet", fleet.file], stdout=subprocess.DEVNULL)
    read = lambda: fleet.insist("GET", f"battles/{battle}")
    need(lambda: read()["feeding"], "Ana is on air", 30)
    posted_by = read()["newest_index"] + 12
    need(lambda: read()["newest_index"] > posted_by, "the battle goes on", 30)
    fleet.gift(battle, 500, "bo")
    final = fleet.final(battle, "close")
    need(lambda: "Round 1:" in said(), "the example reports the round", 30)
    return (
        "Bo 0 free + 500 gift (exact)" in said(),
        f"the winners are {final['winners']}, and the example says {said().splitlines()[3:]}",
    )


main(case)
