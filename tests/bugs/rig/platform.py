import http.server
import json
import secrets
import threading


class Receiver:
    """The platform's webhook. It answers `self.answer`, and keeps the battles that it has taken."""

    def __init__(self, host="127.0.0.1"):
        self.answer, self.taken, outer = 200, {}, self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                battle, answer = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), outer.answer
                if answer == 200:
                    outer.taken.setdefault(battle["id"], []).append(battle)
                self.send_response(answer)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *words):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        # For the fleet file.
        self.section = f'\n[webhook]\nurl = "http://{host}:8080/"\nsecret = "{secrets.token_hex(32)}"\n'
