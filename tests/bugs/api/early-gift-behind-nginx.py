#!/usr/bin/env python3
"""A gift for a guest who is not seated yet is held up by a cut between the platform and nginx. CONTROL=1 leaves the cut out."""
from proxy import *


def main():
    with Cluster() as cluster:
        nginx = start_nginx(cluster)
        try:
            at, gift = f"battles/{cluster.create()}", {"id": "12" * 16, "host": "cy", "points": 1000}
            link = http.client.HTTPConnection(*PROXY, timeout=1)
            link.connect()
            cut(link.sock.getsockname()[1])
            link.request("POST", f"/v1/{at}/votes", json.dumps(gift), {"Authorization": f"Bearer {cluster.key}"})
            # Its close is lost.
            with contextlib.suppress(TimeoutError):
                link.getresponse()
            retry = cluster.call("POST", f"{at}/votes", gift)[1]["error"]
            cluster.must("PUT", f"{at}/hosts/cy")
            nft("delete table ip faults")
            until(lambda: cluster.must("GET", at)["hosts"][2]["points"], 8, every=0.2)
            cluster.must("POST", f"{at}/close")
            until(lambda: cluster.must("GET", at)["outcome"] != "pending", 10)
            points = cluster.must("GET", at)["hosts"][2]["points"]
            invites_refund = retry != "unavailable"
            return (
                invites_refund and points != 0,
                f"the gift's retry was answered {retry}, and the guest has {points} points",
            )
        finally:
            nginx.kill()


run(main)
