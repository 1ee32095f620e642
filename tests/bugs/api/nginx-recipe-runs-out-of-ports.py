#!/usr/bin/env python3
"""Calls go through the nginx recipe on a machine with few ports, which it may not use again at once, as off loopback.
CONTROL=1 leaves it all its ports."""
import http.client
from collections import Counter
from cluster import main
from proxy import PROXY, start_nginx
from rig import CONTROL, sh

CALLS = 3000


def case(cluster):
    cluster.up()
    start_nginx(cluster)
    path, headers = f"/edge0/v1/battles/{cluster.battle()}/edges", {"Authorization": f"Bearer {cluster.key}"}
    if not CONTROL:
        sh("sysctl", "net.ipv4.tcp_tw_reuse=0", "net.ipv4.ip_local_port_range=61000 61999")
    link, statuses = http.client.HTTPConnection(*PROXY, timeout=15), Counter()
    for _ in range(CALLS):
        link.request("GET", path, headers=headers)
        with link.getresponse() as answer:
            answer.read()
            statuses[answer.status] += 1
    held = len(
        sh("ss", "-Htan", "state", "time-wait", "dport", "=", ":7000", "sport", ">=", ":61000").stdout.splitlines()
    )
    return statuses[200] == CALLS and held < 30, f"the calls got {dict(statuses)}, and {held} of 1,000 ports are held"


main(case)
