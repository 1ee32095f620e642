#!/usr/bin/env python3
"""Calls behind nginx whose caller waits are served, while an edge is paused or the stage changes its leader. CONTROL=1 leaves the faults out."""
import http.client, json, secrets, signal, time
from cluster import main
from proxy import PROXY, start_nginx
from rig import CONTROL, wait


def case(cluster):
    cluster.up()
    start_nginx(cluster)
    failures, repeats, headers = [], [], {"Authorization": f"Bearer {cluster.key}", "If-Match": ""}

    def call(story, method, path, body=None, connected=lambda: None):
        # The recipe leaves a paused edge out once a call has failed there, and the caller repeats that call.
        began = None
        for _ in range(2 if story == "pause" else 1):
            link = http.client.HTTPConnection(*PROXY, timeout=15)
            link.connect()
            connected()
            began = began or time.monotonic()
            link.request(method, path, body and json.dumps(body), headers)
            answer = link.getresponse()
            headers["If-Match"] = answer.getheader("ETag", headers["If-Match"])
            status, took = answer.status, time.monotonic() - began
            if status != 503:
                break
            repeats.append(path)
        if status != 200 or story == "pause" and took > 3.9:
            failures.append(f"{story}: {path.split('/')[-1]} got {status} after {took:.1f} s")

    def fault(node, number):
        if not CONTROL:
            node.process.send_signal(number)

    def gift():
        return {"id": secrets.token_hex(16), "host": "cy", "points": 10}

    battle = cluster.battle()
    at = f"/v1/battles/{battle}"
    call("seating", "PUT", f"/edge0{at}/hosts/cy")
    # Neither edge has a copy of the battle yet.
    for edge in ("edge0", "edge1"):
        call("first gift", "POST", f"/{edge}{at}/votes", gift())

    fault(cluster.edges[0], signal.SIGSTOP)
    for command in ("blank", "unblank") * 4:
        call("pause", "POST", f"{at}/hosts/ana/{command}")
    for _ in range(4):
        call("pause", "POST", f"{at}/votes", gift())
    if len(repeats) > 1:
        failures.append(f"pause: {len(repeats)} calls met the paused edge")
    fault(cluster.edges[0], signal.SIGCONT)
    time.sleep(0.5)  # for the call that waited there

    leader = cluster.leader(battle)
    call("calm", "POST", f"{at}/hosts/ana/blank")
    call("new leader", "POST", f"{at}/hosts/ana/unblank", connected=lambda: fault(leader, signal.SIGKILL))

    # A gift is answered only with the stage, but it must reach the tally without.
    def ids():
        return cluster.tallies[0].metric("tally_vote_ids")

    before, link = ids(), http.client.HTTPConnection(*PROXY)
    for member in cluster.stages:
        fault(member, signal.SIGKILL)
    link.request("POST", f"/edge1{at}/votes", json.dumps(gift()), {"Authorization": f"Bearer {cluster.key}"})
    if not wait(lambda: ids() > before, 5):
        failures.append("no stage: the gift did not reach the tally")
    return not failures, "; ".join(failures) or "every call got 200"


main(case)
