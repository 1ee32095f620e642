"""An RTMP sender, written from Adobe's specification, that answers pings and sends what a case picks."""
import os
import re
import socket
import struct
import subprocess
import threading
import time
from rig import CannotRun, wait

SOUND, VIDEO = 8, 9


def tags_of(options, seconds=30):
    """What ffmpeg encodes, as (type, milliseconds, message)."""
    words = ["ffmpeg", "-nostdin", "-v", "error", *options.split(), "-t", str(seconds), "-f", "flv", "-"]
    flv, at, tags = subprocess.run(words, stdout=subprocess.PIPE, check=True).stdout, 13, []
    while at < len(flv):
        size, stamp = (int.from_bytes(flv[at + n : at + n + 3], "big") for n in (1, 4))
        if flv[at] in (SOUND, VIDEO):
            tags.append((flv[at], stamp, flv[at + 11 : at + 11 + size]))
        at += size + 15
    return tags


def amf(value):
    if value is None:
        return b"\5"
    if isinstance(value, str):
        return b"\2" + struct.pack(">H", len(value)) + value.encode()
    if isinstance(value, dict):
        return b"\3" + b"".join(amf(key)[1:] + amf(item) for key, item in value.items()) + b"\0\0\x09"
    return b"\0" + struct.pack(">d", value)


class Sender:
    CHUNK = 4096

    def __init__(self, node, key):
        address = node.entry["address"], int(node.entry["rtmp_port"])
        self.link, self.heard, self.closed, self.key = socket.create_connection(address), b"", False, key
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.link.sendall(b"\3" + bytes(8) + os.urandom(1528))
        self.link.sendall(self.link.recv(3073, socket.MSG_WAITALL)[1:1537])
        threading.Thread(target=self.listen, daemon=True).start()
        self.send(1, 0, struct.pack(">I", self.CHUNK), 0)
        self.command(0, "connect", 1, {"app": "live", "tcUrl": "rtmp://%s:%d/live" % address})
        if not self.publish():
            raise CannotRun(f"the stream was refused: {self.heard[-120:]}")

    def listen(self):
        try:
            while more := self.link.recv(4096):
                self.heard += more
                if ping := re.search(rb"\0\0\x06\x04\0\0\0\0\0\x06(....)", more, re.S):
                    self.send(4, 0, b"\0\7" + ping[1], 0)
        except OSError:
            pass
        self.closed = True

    def send(self, type, stamp, message, stream=1):
        id, stamp = {1: 2, 4: 2, 20: 3, SOUND: 4}.get(type, 6), stamp % 2**32
        long = struct.pack(">I", stamp) if stamp >= 0xFFFFFF else b""
        head = bytes([id]) + min(stamp, 0xFFFFFF).to_bytes(3, "big") + len(message).to_bytes(3, "big")
        parts = (message[at : at + self.CHUNK] for at in range(0, len(message), self.CHUNK))
        self.link.sendall(head + struct.pack("<BI", type, stream) + long + (bytes([0xC0 | id]) + long).join(parts))

    def command(self, stream, *values):
        self.send(20, 0, b"".join(map(amf, values)), stream)

    def publish(self):
        self.heard = b""
        self.command(0, "createStream", 2, None)
        self.command(1, "publish", 3, None, self.key, "live")
        return wait(lambda: b"NetStream.Publish.Start" in self.heard, 2)

    def play(self, tags):
        """Sends each at its time, in the background."""

        def run():
            began = time.monotonic() - tags[0][1] / 1000
            try:
                for type, due, message in tags:
                    time.sleep(max(0, began + due / 1000 - time.monotonic()))
                    self.send(type, due, message)
            except OSError:
                pass

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread
