#!/usr/bin/env python3
"""OBS ends a WHIP feed by DELETE, and takes a relative Location for a path from the root. It dials again only after DTLS's
closing alert, which must come also when her node is killed. With CONTROL=1 the address is resolved by RFC 3986, and the node
is stopped."""
import signal
import time
from urllib.parse import urljoin, urlsplit

import air
import peers
from rig import CONTROL, main, request


def case(fleet):
    (node,) = air.start(fleet)
    key = fleet.token("host", "--room", "room-1", "--host", "ana")
    location = peers.Peer(fleet.edge(), "whip", key, sends=("audio", "h264")).location
    base = "http://edge/v1/whip" if CONTROL else "http://edge/"
    status = request(fleet.edge(), "DELETE", urlsplit(urljoin(base, location)).path, None, air.as_host(key))[0]
    her = peers.Peer(fleet.edge(), "whip", key, sends=("audio", "h264"))
    node.process.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    limit = time.monotonic() + 10
    while not her.has_an_alert and time.monotonic() < limit:
        time.sleep(0.05)
    return (
        status == 200 and her.has_an_alert,
        f"DELETE got {status}, and she was {'' if her.has_an_alert else 'not '}told of the node's end",
    )


main(case)
