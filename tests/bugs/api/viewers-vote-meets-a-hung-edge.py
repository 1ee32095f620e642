#!/usr/bin/env python3
"""Behind either recipe, a viewer's vote over HTTP gives up on an edge that hangs sooner than a gift does, and goes to no
second edge. Once all edges have been that slow, it gets a gift's time. The edges are stand-ins."""
import http.server, threading, time
from types import SimpleNamespace
import proxy
from rig import play, request

arrivals = []


class SlowEdge(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        arrivals.append(self.rfile.read(int(self.headers["Content-Length"])))
        time.sleep(1.2)
        self.send_response(200)
        self.end_headers()

    def do_OPTIONS(self):
        """The first edge to be asked hangs."""
        arrivals.append("a preflight")
        time.sleep(10 if len(arrivals) == 1 else 0)
        self.do_GET()

    def do_GET(self):
        self.send_response(200)
        self.end_headers()

    def log_message(self, *words):
        pass


def story(folder):
    for address in ("127.3.0.1", "127.3.0.2"):
        threading.Thread(
            target=http.server.ThreadingHTTPServer((address, 7000), SlowEdge).serve_forever, daemon=True
        ).start()
    for port, start, cut_short in ((8080, proxy.start_nginx, 2), (8081, proxy.start_haproxy, 3)):
        door = ("127.0.0.1", port)
        start(SimpleNamespace(folder=folder), address=door)
        arrivals.clear()
        post = lambda n, key: request(
            door, "POST", "/v1/battles/1/votes", {"id": n}, {"Authorization": f"Bearer {key}"}
        )[0]
        counted = [
            status == 200
            for status in (post(0, "platform-key"), *(post(n, "eyJh.eyJz.c2ln") for n in range(1, cut_short + 2)))
        ]
        if counted != [True, *[False] * cut_short, True] or len(arrivals) != len(counted):
            return (
                False,
                f"after {start.__name__}, a gift and the votes were answered: {counted}, and edges saw {arrivals}",
            )
        door = ("127.0.0.1", port + 10)
        start(SimpleNamespace(folder=folder), address=door)
        arrivals.clear()
        began = time.monotonic()
        request(door, "OPTIONS", "/v1/battles/1/votes")
        if time.monotonic() - began >= 1.9:
            return False, f"after {start.__name__}, a browser's preflight waits as long as a gift"
    return True, "both give a vote up early, until all edges have been slow"


play(story)
