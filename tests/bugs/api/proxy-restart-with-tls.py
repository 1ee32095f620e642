#!/usr/bin/env python3
"""Each proxy's recipe with its lines for TLS, in front of a stand-in for an edge. After a restart all viewers dial at once, so
only the first connection may cost a key exchange."""
import socket, ssl, threading
from cluster import main
from proxy import PROXY, certificate, start_haproxy, start_nginx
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
    for start in (start_haproxy, start_nginx):
        costs.clear()
        proxy = start(cluster, edge_tls=True)
        for _ in range(CALLS):
            request(PROXY, "GET", "/edge0/viewer", timeout=10)
        proxy.kill()
        proxy.wait()
        if len(costs) != CALLS or sum(costs) > 1:
            return False, f"{sum(costs)} of {len(costs)} connections cost {proxy.args[0]} a key exchange"
    return True, "only each proxy's first connection cost a key exchange"


main(case)
