#!/usr/bin/env python3
"""The name servers are silent while a webhook is due. Does a stage node still exit within 10 s of SIGTERM?"""
import socket, time
from rig import CONTROL, Receiver, main, need, say, sh, wait


def case(fleet):
    servers = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
    for number, server in enumerate(servers):
        server.bind((f"127.0.53.{number + 1}", 53))
    # Seen by these processes alone.
    for name, text in (
        ("resolv.conf", "nameserver 127.0.53.1\nnameserver 127.0.53.2\n"),
        ("hosts", "127.0.0.1 localhost" + " platform.test" * CONTROL + "\n"),
    ):
        open(f"{fleet.folder}/{name}", "w").write(text)
        sh("mount", "--bind", f"{fleet.folder}/{name}", f"/etc/{name}")
    fleet.plan(size=3)
    fleet.rewrite(fleet.text() + Receiver("platform.test").section)
    fleet.up()
    time.sleep(3)
    leader = need(lambda: next((node for node in fleet.stages if node.metric("log_leading")), None), "a member leads")
    fleet.final(fleet.battle())
    time.sleep(0.5)
    start = time.monotonic()
    leader.process.terminate()
    wait(lambda: leader.process.poll() is not None, 60)
    took = time.monotonic() - start
    say("its last line:", leader.said().strip().splitlines()[-1])
    return took <= 10.5, f"{leader.name} exited {took:.1f} s after SIGTERM"


main(case)
