#!/usr/bin/env python3
"""call-behind-a-cut, with the manual's nginx recipe in front of the edges. The cut is between the platform and nginx. CONTROL=1 leaves it out."""
from proxy import *


def main():
    with Cluster(edge=3) as cluster:
        nginx = start_nginx(cluster)
        headers, behind = {"Authorization": f"Bearer {cluster.key}"}, cluster.edges[:2]

        def insist(path):
            for _ in range(2):
                link = http.client.HTTPConnection(*PROXY, timeout=5)
                link.request("POST", f"/v1/{path}", headers=headers)
                status = link.getresponse().status
                if status != 503:
                    break
            if status != 200:
                raise RuntimeError(f"{path} is answered {status}")

        def after_other_calls(link, send):
            for _ in range(20):
                link.request("GET", "/player/")
                link.getresponse().read()
            cut(link.source_address[1])
            send()

        def on_a_new_connection(link, send):
            link.connect()
            cut(link.source_address[1])
            send()

        def in_the_handshake(link, send):
            cut(link.source_address[1], "tcp flags & syn == 0")
            send()

        def without_timestamps(link, send):
            with open("/proc/sys/net/ipv4/tcp_timestamps", "w") as setting:
                setting.write("0")
            in_the_handshake(link, send)

        def while_the_edges_pause(link, send):
            for edge in [] if CONTROL else behind:
                edge.process.send_signal(signal.SIGSTOP)
            send()
            cut(link.source_address[1])

        try:
            undone = []
            for port, hold_up in enumerate(
                (after_other_calls, on_a_new_connection, in_the_handshake, while_the_edges_pause, without_timestamps),
                9000,
            ):
                at = f"battles/{cluster.create()}"
                insist(f"{at}/hosts/ana/blank")
                link = http.client.HTTPConnection(*PROXY, timeout=1, source_address=("127.0.0.1", port))
                hold_up(link, lambda: link.request("POST", f"/v1/{at}/hosts/ana/unblank", headers=headers))
                with contextlib.suppress(TimeoutError):
                    link.getresponse()
                # In the other stories the close is lost altogether.
                if hold_up is after_other_calls:
                    link.close()
                if hold_up is while_the_edges_pause:
                    cluster.must("POST", f"{at}/hosts/ana/blank", edge=2)
                    for edge in behind:
                        edge.process.send_signal(signal.SIGCONT)
                    time.sleep(1)
                else:
                    insist(f"{at}/hosts/ana/unblank")
                    insist(f"{at}/hosts/ana/blank")
                nft("delete table ip faults")
                time.sleep(5)
                if not cluster.must("GET", at)["hosts"][0]["blanked"]:
                    undone.append(hold_up.__name__)
            return bool(undone), f"the last call was blank, and 5 s after the cut it was undone in {undone}"
        finally:
            nginx.kill()


run(main)
