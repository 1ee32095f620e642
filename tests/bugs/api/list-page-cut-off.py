#!/usr/bin/env python3
"""A page of the battle list that has over 16 MB is cut off, however fast the client reads."""

from concurrent.futures import ThreadPoolExecutor
from cluster import main
from rig import CONTROL


def listed(cluster, edge):
    """The IDs on all pages, or none if a page fails or a battle comes twice."""
    ids, cursor = [], ""
    while cursor is not None:
        status, body = cluster.api("GET", f"battles?limit=1000&cursor={cursor}", edge=edge, timeout=20)
        if status != 200 or not body["battles"]:
            return []
        ids += [battle["id"] for battle in body["battles"]]
        cursor = body["cursor"]
    return ids if len(set(ids)) == len(ids) else []


def case(cluster):
    cluster.up()
    # Half the length that a room may have.
    rooms = [] if CONTROL else [f"room-{number}-".ljust(64, "x") for number in range(256)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: cluster.battle(rooms=rooms, voting_s=3600), range(1000)))
    whole = sum(len(listed(cluster, attempt % 2)) == 1000 for attempt in range(4))
    dropped = sum(edge.metric("client_readers_dropped_total") for edge in cluster.edges)
    return whole == 4, f"{whole} of 4 lists came whole, and the edges dropped {dropped:.0f} readers"


main(case)
