#!/usr/bin/env python3
"""A gift for a guest who is not seated yet is held up by a cut between the platform and nginx, until she is. Its retry
comes before the close in one battle, and after it in another. CONTROL=1 leaves the cut out."""
import http.client, json
from cluster import main
from proxy import PROXY, cut, heal, start_nginx
from rig import CONTROL


def case(cluster):
    cluster.up()
    start_nginx(cluster)
    gift = {"id": "12" * 16, "host": "cy", "points": 1000}

    def play(closed):
        """Gives the answers to the retry and to the first attempt, and the guest's points."""
        battle = cluster.battle()
        at, link = f"battles/{battle}", http.client.HTTPConnection(*PROXY, timeout=15)
        link.connect()
        cut(link.sock.getsockname()[1])

        def send():
            link.request("POST", f"/v1/{at}/votes", json.dumps(gift), {"Authorization": f"Bearer {cluster.key}"})

        if not CONTROL:
            send()
        if closed:
            cluster.insist("POST", f"{at}/close")
        retry = cluster.api("POST", f"{at}/votes", gift)[1]["error"]
        cluster.insist("PUT", f"{at}/hosts/cy")
        heal()
        if CONTROL:
            send()
        first = json.load(link.getresponse()).get("verdict")
        return retry, first, cluster.final(battle, "close")["hosts"][2]["points"]

    seen = [play(closed) for closed in (False, True)]
    return (
        seen == [("unavailable", "counted", 1000), ("unknown_host", "closed", 0)],
        f"the retry, the first attempt and the guest's points are {seen[0]} before the close, and {seen[1]} after it",
    )


main(case)
