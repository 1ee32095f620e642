#!/usr/bin/env python3
"""The HAProxy recipe with its line for TLS, in front of a stand-in for an edge. After a restart all viewers dial at once, so
only the first connection may cost a key exchange."""
import re, socket, ssl, threading
from cluster import main
from proxy import PROXY, certificate, launch, recipe_of
from rig import request

CALLS = 20


def case(cluster):
    pem, costs = certificate(cluster), []
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)

    def answer(client):
        with context.wrap_socket(client, server_side=True) as link:
            if link.recv(4096).startswith(b"GET /viewer"):
                costs.append(link.version() == "TLSv1.3" or not link.session_reused)
            link.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")

    def serve(door):
        while True:
            threading.Thread(target=answer, args=[door.accept()[0]], daemon=True).start()

    threading.Thread(target=serve, args=[socket.create_server(("127.3.0.1", 7000))], daemon=True).start()
    line = re.search(r"  default-server ssl.*\n", open("docs/operations.md").read())[0]
    line = re.sub(r"ca-file \S+", f"ca-file {pem}", line).replace("live.example", "live")
    recipe = re.sub("bind .*", "bind %s:%d" % PROXY, recipe_of("haproxy", "backend"))
    text = "global\n  maxconn 500\n  nbthread 1\n" + recipe.replace("defaults\n", f"defaults\n{line}")
    launch(["haproxy", "-q", "-db", "-f"], f"{cluster.folder}/haproxy.cfg", text, PROXY)
    for _ in range(CALLS):
        request(PROXY, "GET", "/edge0/viewer", timeout=10)
    return len(costs) == CALLS and sum(costs) <= 1, f"{sum(costs)} of {len(costs)} connections cost a key exchange"


main(case)
