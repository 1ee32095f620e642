#!/usr/bin/env python3
"""A call without TLS waits for a paused nginx to accept it, and its caller's close is lost. With CONTROL=1 it has TLS."""
# KNOWN BUG: the host has blanked False
from proxy import *


def main():
    with Cluster() as cluster:
        nginx = start_nginx(cluster, tls=CONTROL)
        try:
            at = f"battles/{cluster.create()}"
            nginx.send_signal(signal.SIGSTOP)
            link = (http.client.HTTPSConnection if CONTROL else http.client.HTTPConnection)(*PROXY, timeout=1)
            with contextlib.suppress(TimeoutError):
                link.request("POST", f"/v1/{at}/hosts/ana/unblank", headers={"Authorization": f"Bearer {cluster.key}"})
                link.getresponse()
            cluster.must("POST", f"{at}/hosts/ana/blank")
            time.sleep(0.5)
            nginx.send_signal(signal.SIGCONT)
            time.sleep(2)
            blanked = cluster.must("GET", at)["hosts"][0]["blanked"]
            return not blanked, f"the last call was blank, and the host has blanked {blanked}"
        finally:
            nginx.kill()


run(main)
