#!/usr/bin/env python3
"""Behind the nginx recipe, a viewer's vote over HTTP gives up on an edge that hangs sooner than a gift does, and goes to no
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

    def log_message(self, *words):
        pass


def story(folder):
    for address in ("127.3.0.1", "127.3.0.2"):
        threading.Thread(target=http.server.ThreadingHTTPServer((address, 7000), SlowEdge).serve_forever, daemon=True).start()
    proxy.start_nginx(SimpleNamespace(folder=folder))
    post = lambda n, key: request(proxy.PROXY, "POST", "/v1/battles/1/votes", {"id": n}, {"Authorization": f"Bearer {key}"})[0]
    answers = [post(0, "platform-key"), *(post(n, "eyJh.eyJz.c2ln") for n in (1, 2, 3))]
    return answers == [200, 503, 503, 200] and len(arrivals) == 4, f"a gift and three votes got {answers}, and edges saw {arrivals}"


play(story)
