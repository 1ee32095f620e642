#!/usr/bin/env python3
"""call-behind-a-cut, with the manual's nginx recipe in front of the edges. The cut is between the platform and nginx. CONTROL=1 leaves it out."""
# KNOWN BUG: the host has blanked False
from cluster import *


def nft(rules):
    subprocess.run(["nft", "-f", "-"], check=True, input=rules.encode())


def main():
    with Cluster() as cluster:
        f = cluster.folder
        servers = "".join(f"server {edge.address}:7000 max_fails=0;" for edge in cluster.edges)
        open(f"{f}/nginx.conf", "w").write(
            f"""daemon off; master_process off; pid {f}/pid; error_log {f}/nginx.log; events {{}} http {{ access_log off;
          upstream edges {{ random; {servers} }}
          server {{ listen 127.0.0.1:8080; proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;
            proxy_connect_timeout 300ms; proxy_next_upstream error timeout non_idempotent; proxy_next_upstream_timeout 6s;
            location / {{ proxy_pass http://edges; proxy_read_timeout 2s; }} }} }}"""
        )
        nginx = subprocess.Popen(["nginx", "-e", f"{f}/nginx.log", "-c", f"{f}/nginx.conf"])
        try:
            at, headers = f"battles/{cluster.create()}", {"Authorization": f"Bearer {cluster.key}"}
            time.sleep(0.5)

            def call(link, method, path):
                link.request(method, f"/v1/{at}{path}", headers=headers)
                reply = link.getresponse()
                body = json.loads(reply.read())
                if reply.status != 200:
                    raise RuntimeError(body)
                return body

            link, other = (http.client.HTTPConnection("127.0.0.1", 8080, timeout=seconds) for seconds in (1, 5))
            call(other, "POST", "/hosts/ana/blank")
            for _ in range(20):
                call(link, "GET", "")
            if not CONTROL:
                nft(
                    f"table ip faults {{ chain input {{ type filter hook input priority 0; tcp sport {link.sock.getsockname()[1]} drop; }}\n}}"
                )
            try:
                call(link, "POST", "/hosts/ana/unblank")
            except TimeoutError:
                link.close()
                call(other, "POST", "/hosts/ana/unblank")
            call(other, "POST", "/hosts/ana/blank")
            if not CONTROL:
                nft("delete table ip faults")
            time.sleep(5)
            blanked = call(other, "GET", "")["hosts"][0]["blanked"]
            return not blanked, f"the last call was blank, and 5 s after the cut the host has blanked {blanked}"
        finally:
            nginx.kill()


run(main)
