#!/usr/bin/env python3
"""A viewer is banned while the next battle's stage is down, and so is shut out of this battle. That ends before the stage is
back and the call's repeat gets 200. The events must show that somebody was banned. CONTROL=1 leaves the stage running."""
import base64, hmac, json, re, secrets, time
from rig import CONTROL, main, need


def case(fleet):
    fleet.plan_on(
        2, "--cell-size", 1, "--stage-cells", 2, "--shards", 1, "--lanes", 1, "--edges", 1, "--relays", 1, "--mixers", 1
    )
    fleet.up()

    def create():
        before = [node.metric("stage_battles") for node in fleet.stages]
        battle = fleet.battle()
        grown = lambda: [node for node, had in zip(fleet.stages, before) if node.metric("stage_battles") > had]
        return battle, need(grown, "a stage has the battle")[0]

    battle, stage = create()
    following, other = need(lambda: (made := create())[1] is not stage and made, "the other cell gets a battle")
    fleet.insist("PUT", f"battles/{battle}/next", {"next": following})
    key_id, secret = re.search(r'token_keys.*?id = "(.*?)".*?secret = "(.*?)"', fleet.text(), re.S).groups()
    coded = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    claims = {"role": "viewer", "battle": battle, "sub": "troll", "exp": int(time.time()) + 600}
    token = ".".join(coded(json.dumps(part).encode()) for part in ({"alg": "HS256", "kid": key_id}, claims))
    token += "." + coded(hmac.digest(secret.encode(), token.encode(), "sha256"))

    def vote():
        body, headers = {"id": secrets.token_hex(16), "host": "a"}, {"Authorization": f"Bearer {token}"}
        reply = fleet.api("POST", f"battles/{battle}/votes?visit={battle}", body, headers=headers)[1]
        return reply.get("verdict") or reply.get("error")

    need(lambda: vote() == "counted", "the viewer votes", 3)
    if not CONTROL:
        other.stop()
    status = fleet.api("PUT", f"battles/{battle}/bans/troll", timeout=10)[0]
    need(lambda: vote() == "forbidden", "the viewer is shut out", 3)
    fleet.final(battle, "close")
    need(lambda: fleet.insist("GET", f"battles/{battle}")["phase"] == "ended", "the battle ends")
    if not CONTROL:
        other.start()
        fleet.settle()
    banned = fleet.insist("PUT", f"battles/{battle}/bans/troll").get("banned_viewers", 0)
    kinds = [event["kind"] for event in fleet.insist("GET", f"battles/{battle}/events")["events"]]
    seen = f"the ban got {status}, then 200, and her votes were forbidden. Events: {kinds}, banned_viewers: {banned}"
    return kinds.count("banned" if CONTROL else "banned_here") == 1, seen


main(case)
