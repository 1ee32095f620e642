#!/usr/bin/env python3
"""A call that a network cut has held up arrives after its caller gave up, and before the close of its connection."""
import sys

sys.dont_write_bytecode = True
from cluster import *


def nft(rules):
    subprocess.run(["nft", "-f", "-"], check=True, input=rules.encode())


def main():
    with Cluster() as cluster:
        at, edge = f"battles/{cluster.create()}", cluster.edges[0]
        cluster.must("POST", f"{at}/hosts/ana/blank")
        link = http.client.HTTPConnection(edge.address, 7000, timeout=1)
        headers = {"Authorization": f"Bearer {cluster.key}"}
        for _ in range(20):
            link.request("GET", f"/v1/{at}", headers=headers)
            link.getresponse().read()
        if not CONTROL:
            nft(
                f"""table ip faults {{ chain input {{ type filter hook input priority 0;
                tcp sport {link.sock.getsockname()[1]} drop; }}
                }}"""
            )
        link.request("POST", f"/v1/{at}/hosts/ana/unblank", headers=headers)
        try:
            link.getresponse().read()
        except TimeoutError:
            link.close()
            cluster.must("POST", f"{at}/hosts/ana/unblank", edge=1)
        cluster.must("POST", f"{at}/hosts/ana/blank", edge=1)
        if not CONTROL:
            nft("delete table ip faults")
        time.sleep(5)
        blanked = cluster.must("GET", at, edge=1)["hosts"][0]["blanked"]
        return not blanked, f"the last call was blank, and 5 s after the cut the host has blanked {blanked}"


run(main)
