#!/usr/bin/env python3
"""The chart's proxy follows stand-ins for three machines of one name: one is frozen, one is cut off, and the third's
list grows to the whole peak's edges. The last edge's path must lead to it, also over IPv6."""
import http.server, os, re, socket, subprocess, threading
from rig import need, play, request, sh, wait

# By address: the edition, whether it has word of a writer, and the count of edges.
machines = {"127.0.0.2": (5, 0, 10), "127.0.0.3": (5, 1, 10)}


class StandIn(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        edition, writer, edges = machines.get(self.connection.getsockname()[0], (0, 0, 0))
        self.send_response(200 if self.path in ("/edges", "/player/") else 404)
        self.send_header("Duelcast-Edition", edition)
        self.send_header("Duelcast-Writer", writer)
        self.end_headers()
        self.wfile.write("".join(f"m{n}-edge0 127.1.{n // 250}.{1 + n % 250}:7000\n" for n in range(edges)).encode())

    def log_message(self, *words):
        pass


def start_proxy(folder):
    """From its template, without helm."""
    text = open("packaging/chart/templates/proxy.yaml").read()
    each = lambda found: "".join(found[2].replace("{{ . }}", word) for word in re.findall(r'"(\w+)"', found[1]))
    text = re.sub(r" *\{\{- range list ([^}]*)\}\}\n(.*?) *\{\{- end \}\}\n", each, text, flags=re.S)
    places = {"{{ .Release.Name }}-lasting": "fleet.example", "{{ .Values.proxy.workers }}": "1", "/tmp/": f"{folder}/"}
    places |= {
        "/etc/duelcast-proxy": folder,
        "/usr/share/duelcast": os.getcwd(),
        "daemon off;": "daemon off; user root;",
    }
    text = re.sub("|".join(map(re.escape, places)), lambda found: places[found[0]], text)
    for key in ("nginx.conf", "start"):
        lines = re.search(rf"^  {key}: \|\n((?:    .*\n)+)", text, re.M)[1]
        open(f"{folder}/{key}", "w").write(re.sub(r"(?m)^    ", "", lines))
    subprocess.Popen(["sh", f"{folder}/start"])


def story(folder):
    names = "".join(f"127.0.0.{n} fleet.example\n" for n in (1, 2, 3))
    for name, text in {
        "hosts": names,
        "host.conf": "multi on\n",
        "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
    }.items():
        open(f"{folder}/{name}", "w").write(text)
        sh("mount", "--bind", f"{folder}/{name}", f"/etc/{name}")
    frozen = socket.create_server(("127.0.0.1", 6991))
    for place in (*((address, 6991) for address in machines), ("", 7000)):
        threading.Thread(target=http.server.ThreadingHTTPServer(place, StandIn).serve_forever, daemon=True).start()
    start_proxy(folder)
    leads = lambda number, host="127.0.0.1": request((host, 8080), "GET", f"/m{number}-edge0/player/")[0] == 200
    if not wait(lambda: leads(9), 30):
        return False, "the proxy gets no list beside a frozen machine"
    if os.path.exists("/proc/net/if_inet6") and open("/proc/net/if_inet6").read() and not leads(9, "::1"):
        return False, "the proxy does not answer over IPv6"
    machines["127.0.0.3"] = (6, 1, 1488)
    if not wait(lambda: leads(1487), 60, 0.5):
        return False, "the proxy does not take the later list of 1,488 edges"
    machines["127.0.0.3"] = (4, 1, 20)
    del machines["127.0.0.2"]
    need(lambda: not leads(1487), "it follows a fleet that was restored", 60)
    frozen.close()
    return bool(wait(lambda: leads(19), 30)), "the proxy has followed the fleet, and back"


play(story)
