#!/usr/bin/env python3
"""The list of a few battles in 256 shards, through the manual's nginx recipe. With CONTROL=1 there are 4 shards."""
from proxy import *


def main():
    with Cluster(shards=4 if CONTROL else 256) as cluster:
        nginx = start_nginx(cluster)
        try:
            battles = sorted(cluster.create() for _ in range(20))
            time.sleep(4)  # until the preferred members lead
            for limit in (100, 3):
                pages, cursor = [], ""
                while cursor is not None:
                    link = http.client.HTTPConnection(*PROXY, timeout=10)
                    link.request("GET", f"/v1/battles?limit={limit}&cursor={cursor}&token={cluster.key}")
                    answer = link.getresponse()
                    if answer.status != 200:
                        return True, f"a page of {limit} is answered {answer.status}"
                    page = json.load(answer)
                    pages.append([battle["id"] for battle in page["battles"]])
                    cursor = page["cursor"]
                if sorted(sum(pages, [])) != battles or any(len(page) != limit for page in pages[:-1]):
                    return True, f"the pages of {limit} are {pages}"
            return False, "each battle is on one page, and only the last page is short"
        finally:
            nginx.kill()


run(main)
