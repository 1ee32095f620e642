"""Small clients, written from docs/protocol.md. An address is a host and a port."""

import base64
import http.client
import json
import os
import socket
import struct
import threading
import time

VERDICTS = (
    "counted already_counted closed expired retry unknown_host unknown_battle forbidden rate_limited full".split()
)


def request(address, method, path, body=None, headers={}, timeout=4):
    """Gives the status, the body and the headers. The status is 0 if no whole answer came."""
    link = http.client.HTTPConnection(*address, timeout=timeout)
    try:
        link.request(method, path, None if body is None else json.dumps(body), headers)
        reply = link.getresponse()
        return reply.status, reply.read().decode(), reply.headers
    except (OSError, http.client.HTTPException):
        return 0, "{}", {}
    finally:
        link.close()


def varint(number):
    out = bytearray()
    while number >= 128:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out) + bytes([number])


def read_varint(data, at):
    number = shift = 0
    while True:
        number |= (data[at] & 127) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 128:
            return number, at


class WebSocket:
    def __init__(self, address, path, key, timeout=2):
        self.socket = socket.create_connection(address, timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(
            (
                f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {key}\r\nUpgrade: websocket\r\n"
                f"Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n\r\n"
            ).encode()
        )
        self.buffer, self.lock = bytearray(), threading.Lock()
        while b"\r\n\r\n" not in self.buffer:
            self.fill()
        head, rest = bytes(self.buffer).split(b"\r\n\r\n", 1)
        self.buffer = bytearray(rest)
        if b" 101 " not in head.split(b"\r\n")[0]:
            raise OSError(head.split(b"\r\n")[0])

    def fill(self):
        if not (more := self.socket.recv(1 << 18)):
            raise OSError("closed")
        self.buffer += more

    def send(self, data, opcode=2):
        size = len(data)
        length = (
            bytes([128 | size])
            if size < 126
            else b"\xfe" + struct.pack(">H", size)
            if size < 65536
            else b"\xff" + struct.pack(">Q", size)
        )
        with self.lock:
            self.socket.sendall(bytes([128 | opcode]) + length + bytes(4) + data)

    def receive(self, timeout):
        """Raises OSError on silence or a close."""
        self.socket.settimeout(timeout)
        while True:
            if len(self.buffer) >= 2:
                size, at = self.buffer[1] & 127, 2
                if size >= 126:
                    at = 4 if size == 126 else 10
                    size = int.from_bytes(self.buffer[2:at], "big")
                if len(self.buffer) >= at + size:
                    opcode, data = self.buffer[0] & 15, bytes(self.buffer[at : at + size])
                    del self.buffer[: at + size]
                    if opcode == 9:
                        self.send(data, 10)
                    elif opcode == 8:
                        raise OSError("closed")
                    elif opcode == 2:
                        return data
                    continue
            self.fill()

    def close(self):
        self.socket.close()


class Bulk(WebSocket):
    """The platform's socket for votes."""

    def __init__(self, fleet, timeout=20):
        super().__init__(fleet.edge(), "/v1/votes", fleet.key, timeout)
        self.number, self.timeout = 0, timeout

    def cast(self, battle, votes):
        """Sends (ID, host number, gift points) once, and gives each one's verdict."""
        self.number += 1
        batch, count = struct.pack("<I", self.number), varint(len(votes))
        ids, hosts, gifts = zip(*votes)
        columns = [b"".join(ids), bytes(hosts), struct.pack(f"<{len(votes)}I", *gifts)]
        self.send(b"\x30" + batch + b"\1" + bytes.fromhex(battle) + b"".join(count + column for column in columns))
        end = time.monotonic() + self.timeout
        while (data := self.receive(self.timeout))[:5] != b"\x31" + batch:
            if data[0] == 3 or time.monotonic() > end:
                raise OSError("no answer on the bulk socket")
        return [VERDICTS[number] for number in data[5 + len(count) :][: 2 * len(votes) : 2]]


def fresh(count, gift=0):
    """New votes for the first host."""
    ids = os.urandom(16 * count)
    return [(ids[at : at + 16], 0, gift) for at in range(0, len(ids), 16)]


class Viewer(threading.Thread):
    """Watches at the first address in `edges`, and taps while its countdown shows time. It sends each open vote every second,
    and after a `retry`, or 1.3 s without an answer, on a second socket too, which takes turns among the edges."""

    def __init__(self, token, battle, edges, taps_per_s=2):
        super().__init__(daemon=True)
        self.token, self.battle, self.edges, self.gap = token, battle, edges, 1 / taps_per_s
        self.votes, self.segments, self.zero, self.over, self.sockets, self.turn = [], [], 0, False, [None, None], 0
        self.start()

    def dial(self, place, edge):
        try:
            link = WebSocket(edge, "/v1/watch", self.token)
        except OSError:
            return
        if self.sockets[place]:
            self.sockets[place].close()
        self.sockets[place] = link
        threading.Thread(target=self.listen, args=(link,), daemon=True).start()
        if place == 0:
            link.send(b"\x10\1\0" + bytes.fromhex(self.battle) + b"\0\0\0\xff\xff")

    def listen(self, link):
        try:
            while not self.over:
                data = link.receive(200)
                if data[0] == 1:
                    index, at = read_varint(data, 3)
                    phase, flags = data[at : at + 2]
                    countdown = read_varint(data, read_varint(data, at + 2)[1])[0]
                    self.segments.append(
                        {"focus": data[1], "index": index, "phase": phase, "flags": flags, "countdown": countdown}
                    )
                    self.zero = time.monotonic() + countdown / 2
                elif data[0] == 23:
                    count, at = read_varint(data, 1)
                    for tag, verdict, _ in struct.iter_unpack("<HBB", data[at : at + 4 * count]):
                        vote = self.votes[tag]
                        if VERDICTS[verdict] in ("retry", "rate_limited"):
                            vote["retries"] += 1
                        elif vote["verdict"] is None:
                            vote["verdict"], vote["took"] = VERDICTS[verdict], time.monotonic() - vote["tapped"]
        except OSError:
            pass

    def run(self):
        self.dial(0, self.edges[0])
        tapped = moved = 0
        while not self.over:
            now = time.monotonic()
            if now < self.zero and now >= tapped + self.gap:
                tapped = now
                self.votes.append({"id": os.urandom(16), "tapped": now, "sent": 0, "retries": 0, "verdict": None})
            waiting = [(tag, vote) for tag, vote in enumerate(self.votes) if vote["verdict"] is None]
            if (
                len(self.edges) > 1
                and now > moved + 2
                and any(v["retries"] or now > v["tapped"] + 1.3 for _, v in waiting)
            ):
                moved, self.turn = now, self.turn % (len(self.edges) - 1) + 1
                self.dial(1, self.edges[self.turn])
            for tag, vote in waiting:
                if now >= vote["sent"] + 1:
                    vote["sent"] = now
                    for link in filter(None, self.sockets):
                        try:
                            link.send(
                                b"\x12" + struct.pack("<H", tag) + bytes.fromhex(self.battle) + vote["id"] + b"\0"
                            )
                        except OSError:
                            pass
            time.sleep(0.02)

    def stopped_segments(self):
        return sum(segment["flags"] & 8 != 0 for segment in self.segments)
