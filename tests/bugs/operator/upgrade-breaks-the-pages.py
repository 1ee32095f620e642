#!/usr/bin/env python3
"""Two stand-ins for edges of different releases are behind each of the manual's proxies. A page's files must come from one.

CONTROL=1: both have the same release.
"""
import http.server, sys, threading, types, urllib.request
from rig import CONTROL, play

sys.path.append("tests/bugs/api")
from proxy import start_haproxy, start_nginx  # noqa: E402


def serve(address, release):
    class Files(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", len(release))
            self.end_headers()
            self.wfile.write(release)

    threading.Thread(target=http.server.ThreadingHTTPServer((address, 7000), Files).serve_forever, daemon=True).start()


def case(folder):
    serve("127.3.0.1", b"new")
    serve("127.3.0.2", b"new" if CONTROL else b"old")
    paths = ["player/", "host/", *(f"player/client/{number}.js" for number in range(20))]
    releases = {}
    for port, start in enumerate((start_nginx, start_haproxy), 8080):
        start(types.SimpleNamespace(folder=folder), address=("127.0.0.1", port))
        releases[start.__name__] = {urllib.request.urlopen(f"http://127.0.0.1:{port}/{path}").read() for path in paths}
    return all(len(seen) == 1 for seen in releases.values()), f"a page's files came from {releases}"


play(case)
