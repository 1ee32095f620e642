#!/usr/bin/env python3
"""A member takes its note of a --carry-folders, and hangs. A stand-in plays its admin port. CONTROL=1: it exits."""
import http.server
import threading
from rig import CONTROL, main


def case(fleet):
    fleet.plan(size=1)
    fleet.up()
    (stage,) = fleet.stages
    report, paths = stage.admin("/status")[1].encode(), []
    stage.stop()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(report), report))

        do_POST = do_GET

    def serve():
        while "/carry" not in paths:
            port.handle_request()
        if CONTROL:
            port.server_close()

    port = http.server.HTTPServer((stage.entry["address"], int(stage.entry["admin_port"])), Handler)
    threading.Thread(target=serve, daemon=True).start()
    done = fleet.tool("fleet", fleet.file, "--replace", "m1", "m9=127.0.1.9", "--carry-folders", check=False)
    noticed = done.returncode == 1 and "stage0 was not seen to stop" in done.stderr
    return done.returncode == 0 if CONTROL else noticed, f"the command exits {done.returncode}"


main(case)
