"""A small WebRTC client on the system's OpenSSL and libsrtp2, whose every packet a case can choose. It knows no STUN server."""

import ctypes as c
import hashlib
import hmac
import http.client
import os
import re
import socket
import ssl as pem
import struct
import subprocess
import tempfile
import threading
import time
import zlib

SSL, SRTP = c.CDLL("libssl.so.3"), c.CDLL("libsrtp2.so.1")
P = c.c_void_p
for name in "DTLS_client_method SSL_CTX_new SSL_new BIO_new BIO_s_mem".split():
    getattr(SSL, name).restype = P
SRTP.srtp_init()
OPUS, H264 = 111, 102
VOICE, CAMERA = 1111, 2222


class Cipher(c.Structure):
    _fields_ = [(name, c.c_int) for name in "abcdef"]


class Policy(c.Structure):
    _fields_ = [("kind", c.c_int), ("source", c.c_uint), ("rtp", Cipher), ("rtcp", Cipher), ("key", c.c_char_p)]
    _fields_ += [("keys", P), ("count", c.c_ulong), ("ekt", P), ("window", c.c_ulong), ("rest", c.c_char * 64)]


def session(kind, key):
    policy, made = Policy(kind=kind, key=key, window=1024), P()
    for half in (policy.rtp, policy.rtcp):
        SRTP.srtp_crypto_policy_set_rtp_default(c.byref(half))
    assert SRTP.srtp_create(c.byref(made), c.byref(policy)) == 0
    return made


def identity(kept=[]):
    if not kept:
        file = f"{tempfile.mkdtemp()}/own.pem"
        words = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=x -keyout {file}.key -out {file}"
        subprocess.run(words.split(), capture_output=True, check=True)
        context = P(SSL.SSL_CTX_new(P(SSL.DTLS_client_method())))
        SSL.SSL_CTX_use_certificate_file(context, file.encode(), 1)
        SSL.SSL_CTX_use_PrivateKey_file(context, f"{file}.key".encode(), 1)
        SSL.SSL_CTX_set_tlsext_use_srtp(context, b"SRTP_AES128_CM_SHA1_80")
        kept += context, hashlib.sha256(pem.PEM_cert_to_DER_cert(open(file).read())).digest().hex(":").upper()
    return kept


def offer(sends):
    formats = {
        "audio": (OPUS, f"rtpmap:{OPUS} opus/48000/2"),
        "h264": (H264, f"rtpmap:{H264} H264/90000\r\na=fmtp:{H264} packetization-mode=1"),
    }
    tracks = [(kind, "sendonly") for kind in sends]
    text = (
        f"v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE {' '.join(map(str, range(len(tracks))))}\r\n"
    )
    for mid, (kind, way) in enumerate(tracks):
        text += f"m={'audio' if kind == 'audio' else 'video'} 9 UDP/TLS/RTP/SAVPF {formats[kind][0]}\r\nc=IN IP4 0.0.0.0\r\n"
        lines = [f"mid:{mid}", way, "rtcp-mux", "ice-ufrag:test", f"ice-pwd:{'p' * 24}", "setup:actpass"]
        text += "".join(f"a={line}\r\n" for line in [*lines, f"fingerprint:sha-256 {identity()[1]}", formats[kind][1]])
    return text


def post(edge, path, token, body):
    link = http.client.HTTPConnection(*edge, timeout=8)
    link.request("POST", f"/v1/{path}", body, {"Content-Type": "application/sdp", "Authorization": f"Bearer {token}"})
    reply = link.getresponse()
    text = reply.read().decode(errors="replace")
    link.close()
    return reply.status, text, reply.headers["Location"]


class Refused(Exception):
    pass


class Peer:
    def __init__(self, edge, path, token, sends=("audio",), port=0, tcp=False, patience=5):
        status, answer, self.location = post(edge, path, token, offer(sends))
        if status != 201:
            raise Refused(status, answer)
        self.tcp, self.unread, self.over, self.has_an_alert = tcp, b"", False, False
        self.name, self.password = (re.search(rf"ice-{key}:(\S+)", answer)[1] for key in ("ufrag", "pwd"))
        address, far = re.search(r"udp \d+ (\S+) (\d+)", answer).groups()
        self.socket = socket.socket(type=socket.SOCK_STREAM if tcp else socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", port))
        self.socket.connect((address, int(far)))
        self.socket.settimeout(0.1)
        self.sequences, self.lock, self.checks, self.heard = {}, threading.Lock(), True, 0
        try:
            self.shake_hands(time.monotonic() + patience)
        except Refused:
            self.socket.close()
            raise
        threading.Thread(target=self.listen, daemon=True).start()

    def write(self, packet):
        try:
            self.socket.sendall(struct.pack(">H", len(packet)) + packet if self.tcp else packet)
        except OSError:
            pass

    def read(self):
        try:
            while self.tcp and len(self.unread) < 2 + int.from_bytes(self.unread[:2], "big"):
                if not (more := self.socket.recv(65536)):
                    time.sleep(0.1)
                    return b""
                self.unread += more
            if not self.tcp:
                return self.socket.recv(65536)
        except OSError:
            return b""
        end = 2 + int.from_bytes(self.unread[:2], "big")
        packet, self.unread = self.unread[2:end], self.unread[end:]
        return packet

    def check(self):
        name, tail = f"{self.name}:test".encode(), b"\x21\x12\xa4\x42" + os.urandom(12)
        body = struct.pack(">HH", 6, len(name)) + name + bytes(-len(name) % 4) + struct.pack(">HH", 0x25, 0)
        proof = hmac.digest(self.password.encode(), struct.pack(">HH", 1, len(body) + 24) + tail + body, "sha1")
        body += struct.pack(">HH", 8, 20) + proof
        whole = struct.pack(">HH", 1, len(body) + 8) + tail + body
        self.write(whole + struct.pack(">HHI", 0x8028, 4, zlib.crc32(whole) ^ 0x5354554E))

    def shake_hands(self, limit):
        while self.check() or self.read()[:2] != b"\1\1":
            if time.monotonic() > limit:
                raise Refused(0, "no check was answered")
        self.ssl = P(SSL.SSL_new(identity()[0]))
        into, self.out = (P(SSL.BIO_new(P(SSL.BIO_s_mem()))) for _ in range(2))
        SSL.SSL_set_bio(self.ssl, into, self.out)
        SSL.SSL_set_connect_state(self.ssl)
        while SSL.SSL_do_handshake(self.ssl) != 1:
            self.flush()
            if time.monotonic() > limit:
                raise Refused(0, "no handshake")
            if (packet := self.read()) and 20 <= packet[0] < 64:
                SSL.BIO_write(into, packet, len(packet))
        keys, size = c.create_string_buffer(60), c.c_size_t
        SSL.SSL_export_keying_material(self.ssl, keys, size(60), b"EXTRACTOR-dtls_srtp", size(19), None, size(0), 0)
        self.sealer = session(3, keys[:16] + keys[32:46])

    def flush(self):
        room = c.create_string_buffer(4096)
        if (count := SSL.BIO_read(self.out, room, 4096)) > 0:
            self.write(room[:count])

    def listen(self):
        checked = time.monotonic()
        while not self.over:
            packet, now = self.read(), time.monotonic()
            if self.checks and now > checked + 2:
                checked = self.check() or now
            self.heard = now if packet else self.heard
            self.has_an_alert |= packet[:1] == b"\x15"

    def seal(self, packet):
        room, size = c.create_string_buffer(packet, len(packet) + 200), c.c_int(len(packet))
        with self.lock:
            failed = (SRTP.srtp_protect_rtcp if packet[1] & 0xE0 == 0xC0 else SRTP.srtp_protect)(
                self.sealer, room, c.byref(size)
            )
        return b"" if failed else room[: size.value]

    def send(self, type, timestamp, payload, marker=False):
        source = VOICE if type == OPUS else CAMERA
        sequence = self.sequences[source] = (self.sequences.get(source, 100) + 1) % 65536
        packet = self.seal(
            struct.pack(">BBHII", 0x80, type | marker << 7, sequence, int(timestamp) % 2**32, source) + payload
        )
        self.write(packet)

    def close(self, tell=True):
        self.over = True
        if tell:
            SSL.SSL_shutdown(self.ssl)
            self.flush()
        self.socket.close()


def frames_in(stream):
    """The NAL units of each frame of H.264 that has delimiters."""
    frames = []
    for unit in (each.rstrip(b"\0") for each in stream.split(b"\0\0\1")[1:]):
        frames.append([]) if unit[0] & 31 == 9 else frames[-1].append(unit)
    return frames


def payloads_of(frame, most=1200):
    """By RFC 6184."""
    payloads = []
    for unit in frame:
        places = range(1, len(unit), most)
        flags = [(at == 1) << 7 | (at == places[-1]) << 6 | unit[0] & 31 for at in places]
        pieces = [bytes([unit[0] & 0xE0 | 28, flag]) + unit[at : at + most] for at, flag in zip(places, flags)]
        payloads += pieces if len(unit) > most else [unit]
    return payloads


def publish(peer, frames, fps=30):
    """Sends that film in a loop, in real time."""

    def run():
        began, sounds, number = time.monotonic(), 0, 0
        while not peer.over:
            time.sleep(max(0, began + number / fps - time.monotonic()))
            payloads = payloads_of(frames[number % len(frames)])
            for place, payload in enumerate(payloads, 1):
                peer.send(H264, number * 90000 / fps, payload, place == len(payloads))
            while sounds * 0.02 <= number / fps:
                peer.send(OPUS, sounds * 960, b"\xf8\xff\xfe")
                sounds += 1
            number += 1

    threading.Thread(target=run, daemon=True).start()
    return peer
