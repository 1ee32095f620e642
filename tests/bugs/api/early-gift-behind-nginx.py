#!/usr/bin/env python3
"""A gift for a guest who is not seated yet is held up by a cut between the platform and nginx. CONTROL=1 leaves the cut out."""
import contextlib, http.client, json
from cluster import main
from proxy import PROXY, cut, heal, start_nginx
from rig import wait


def case(cluster):
    cluster.up()
    start_nginx(cluster)
    at, gift = f"battles/{cluster.battle()}", {"id": "12" * 16, "host": "cy", "points": 1000}
    link = http.client.HTTPConnection(*PROXY, timeout=1)
    link.connect()
    cut(link.sock.getsockname()[1])
    link.request("POST", f"/v1/{at}/votes", json.dumps(gift), {"Authorization": f"Bearer {cluster.key}"})
    # Its close is lost.
    with contextlib.suppress(TimeoutError):
        link.getresponse()
    retry = cluster.api("POST", f"{at}/votes", gift)[1]["error"]
    cluster.insist("PUT", f"{at}/hosts/cy")
    heal()
    wait(lambda: cluster.insist("GET", at)["hosts"][2]["points"], 8, step=0.2)
    cluster.insist("POST", f"{at}/close")
    wait(lambda: cluster.insist("GET", at)["outcome"] != "pending", 10)
    points = cluster.insist("GET", at)["hosts"][2]["points"]
    invites_refund = retry != "unavailable"
    return (
        not invites_refund or points == 0,
        f"the gift's retry was answered {retry}, and the guest has {points} points",
    )


main(case)
