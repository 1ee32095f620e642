#!/usr/bin/env python3
"""The list of a few battles in 256 shards, through the manual's nginx recipe. With CONTROL=1 there are 4 shards."""
import http.client, json, time
from cluster import main
from proxy import PROXY, start_nginx
from rig import CONTROL


def case(cluster):
    cluster.up(shards=4 if CONTROL else 256)
    start_nginx(cluster)
    battles = sorted(cluster.battle() for _ in range(20))
    time.sleep(4)  # until the preferred members lead
    for limit in (100, 3):
        pages, cursor = [], ""
        while cursor is not None:
            link = http.client.HTTPConnection(*PROXY, timeout=10)
            link.request("GET", f"/v1/battles?limit={limit}&cursor={cursor}&token={cluster.key}")
            answer = link.getresponse()
            if answer.status != 200:
                return False, f"a page of {limit} is answered {answer.status}"
            page = json.load(answer)
            pages.append([battle["id"] for battle in page["battles"]])
            cursor = page["cursor"]
        if sorted(sum(pages, [])) != battles or any(len(page) != limit for page in pages[:-1]):
            return False, f"the pages of {limit} are {pages}"
    return True, "each battle is on one page, and only the last page is short"


main(case)
