#!/usr/bin/env python3
"""The plan that `duelcast fleet` makes for five machines. Each battle has five voters at each edge, who vote over a WebSocket without a
Join. The link between the edges' two machines is cut. Every vote is answered at once. CONTROL=1 cuts nothing. RELAYS=3 puts a relay on a third machine."""

import base64, hmac, json, os, re, time
from rig import CONTROL, Viewer, lateness, main, need
from voters import count, cut, start


class Voter(Viewer):
    """Taps until its battle's scheduled zero, and answers pings."""

    def __init__(self, token, battle, edges, zero):
        self.until = zero
        super().__init__(token, battle, edges, taps_per_s=0.5)

    def dial(self, place, edge):
        super().dial(1, edge)
        self.zero = self.until


def sign(fleet, battle):
    """`duelcast token` takes too long for so many."""
    kid, secret = re.search(r'token_keys.*?id = "(.*?)".*?secret = "(.*?)"', fleet.text(), re.S).groups()
    text = lambda data: base64.urlsafe_b64encode(data).decode().rstrip("=")
    claims = {"role": "viewer", "battle": battle, "sub": os.urandom(8).hex(), "exp": int(time.time()) + 3600}
    body = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "HS256", "kid": kid}, claims))
    return f"{body}.{text(hmac.digest(secret.encode(), body.encode(), 'sha256'))}"


def case(fleet):
    fleet.plan_on(5, "--relays", os.environ.get("RELAYS", 2))
    start(fleet)
    zero = time.monotonic() + 20
    battles = [fleet.battle(voting_s=20, result_s=60) for _ in range(5)]
    edges = [edge.door for edge in fleet.edges]
    voters = [
        Voter(sign(fleet, battle), battle, edges[n % 2 :] + edges[: n % 2], zero)
        for battle in battles
        for n in range(10)
    ]
    time.sleep(zero - 10 - time.monotonic())
    if not CONTROL:
        cut(*fleet.edges)

    def final(battle):
        reads = (fleet.api("GET", f"battles/{battle}", edge=edge)[1] for edge in range(len(edges)))
        return next((read for read in reads if read.get("outcome", "pending") != "pending"), None)

    finals = [need(lambda: final(battle), "a final comes", 100) for battle in battles]
    votes = [vote for voter in voters for vote in voter.votes]
    verdicts = count(vote["verdict"] for vote in votes)
    outcomes = count(final["outcome"] for final in finals)
    return (
        set(outcomes) == {"exact"}
        and max(map(lateness, finals)) < 7
        and set(verdicts) <= {"counted", "already_counted"},
        f"the finals are {outcomes}, late by {sorted(round(lateness(final)) for final in finals)} s; the votes are {verdicts}, "
        f"within {max(vote.get('took', 99) for vote in votes):.1f} s",
    )


main(case)
