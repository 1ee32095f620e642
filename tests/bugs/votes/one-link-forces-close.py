#!/usr/bin/env python3
"""The plan that `duelcast fleet` makes for five machines. Each battle has five voters at each edge, who vote over a WebSocket without a
Join. The link between the edges' two machines is cut. Every vote is answered at once. CONTROL=1 cuts nothing. RELAYS=3 puts a relay on a third machine."""

import hmac

from rig import *


class Voter(Viewer):
    """Taps until its battle's scheduled zero, and answers pings."""

    def __init__(self, fleet, battle, edges, zero):
        self.until = zero
        super().__init__(fleet, battle, edges, taps_per_s=0.5)

    def dial(self, place, edge):
        super().dial(1, edge)
        self.zero = self.until


def sign_in_process(fleet):
    """`duelcast token` takes too long for so many."""
    kid, secret = re.search(r'token_keys.*?id = "(.*?)".*?secret = "(.*?)"', open(fleet.file).read(), re.S).groups()
    text = lambda data: base64.urlsafe_b64encode(data).decode().rstrip("=")

    def run(_token, role, _flag, battle, *_rest):
        claims = {"role": role, "battle": battle, "sub": os.urandom(8).hex(), "exp": int(time.time()) + 3600}
        body = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "HS256", "kid": kid}, claims))
        return f"{body}.{text(hmac.digest(secret.encode(), body.encode(), 'sha256'))}"

    fleet.run = run


def case(fleet):
    fleet.plan(5, "--relays", os.environ.get("RELAYS", 2))
    fleet.up()
    sign_in_process(fleet)
    zero = time.monotonic() + 20
    battles = [fleet.battle(voting_s=20, result_s=60) for _ in range(5)]
    edges = fleet.names("edge")
    voters = [Voter(fleet, battle, edges[n % 2 :] + edges[: n % 2], zero) for battle in battles for n in range(10)]
    time.sleep(zero - 10 - time.monotonic())
    if not CONTROL:
        fleet.cut(*edges)

    def final(battle):
        reads = (fleet.api("GET", f"battles/{battle}", edge=edge)[1] for edge in edges)
        return next((read for read in reads if read.get("outcome", "pending") != "pending"), None)

    finals = [need(lambda: final(battle), "no final came", 100) for battle in battles]
    votes = [vote for voter in voters for vote in voter.votes]
    verdicts = tally_of([(vote["verdict"] or "unanswered",) for vote in votes])
    outcomes = tally_of([(final["outcome"],) for final in finals])
    return (
        set(outcomes) == {"exact"}
        and max(map(lateness, finals)) < 7
        and set(verdicts) <= {"counted", "already_counted"},
        f"the finals are {outcomes}, late by {sorted(round(lateness(final)) for final in finals)} s; the votes are {verdicts}, "
        f"within {max(vote.get('took', 99) for vote in votes):.1f} s",
    )


main(case)
