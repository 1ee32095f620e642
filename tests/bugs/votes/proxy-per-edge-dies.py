#!/usr/bin/env python3
"""Each edge has an nginx of its own name (no path). It is killed before zero, and its FINs pass for goodbyes."""
import subprocess, time
from rig import CONTROL, Viewer, lateness, main
import voters


class Eager(Viewer):
    """Sends all its open votes at once on a new socket."""

    def dial(self, place, edge):
        super().dial(place, edge)
        for vote in self.votes:
            vote["sent"] = 0


def case(fleet):
    fleet.plan_on(3, "--cell-size", 3, "--shards", 1, "--lanes", 3)
    path = "/e" if CONTROL else ""  # With a path, the edge guesses that it has a proxy.
    text, servers, real = fleet.text(), "", {edge.name: edge.entry for edge in fleet.edges}
    for number, (name, node) in enumerate(real.items()):
        text = text.replace(f'name = "{name}"\n', f'name = "{name}"\nurl = "http://127.0.3.{number + 1}:8443{path}"\n')
        servers += (
            f"server {{ listen 127.0.3.{number + 1}:8443; location / {{ proxy_pass http://{node['address']}:{node['client_port']};"
            " proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade; } }"
        )
    fleet.rewrite(text)
    temp = "".join(f"{kind}_temp_path {fleet.folder}/t; " for kind in "client_body proxy fastcgi uwsgi scgi".split())
    open(f"{fleet.folder}/n.conf", "w").write(
        f"daemon off; master_process off; pid {fleet.folder}/n.pid; events {{}} http {{ access_log off; {temp} {servers} }}"
    )
    start = lambda: subprocess.Popen(["nginx", "-e", f"{fleet.folder}/n.log", "-c", f"{fleet.folder}/n.conf"])
    proxy = start()
    voters.start(fleet)

    outside = [(f"127.0.3.{number + 1}", 8443) for number in range(len(real))]
    battle = fleet.insist("POST", "battle-ids")["id"]
    tokens = [fleet.token("viewer", "--battle", battle) for _ in range(10)]
    fleet.insist("PUT", f"battles/{battle}", {"hosts": [{"id": "a"}, {"id": "b"}], "voting_s": 12})
    began = time.monotonic()
    viewers = [Eager(token, battle, outside) for token in tokens]
    time.sleep(began + 8.25 - time.monotonic())
    proxy.kill()
    time.sleep(12)
    proxy = start()
    result = fleet.await_final(battle, 70)
    points, tapped = result["hosts"][0]["points"], sum(len(v.votes) for v in viewers)
    return (
        points == tapped or result["outcome"] != "exact",
        f"{result['outcome']} with {points} of {tapped} timely votes, {lateness(result):.1f} s late",
    )


main(case)
