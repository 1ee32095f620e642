#!/usr/bin/env python3
"""Calls are held up in every way, and arrive after their caller has given up and made the opposite call.

They go to an edge directly, and through the manual's recipes for nginx and HAProxy, each with and without TLS.
CONTROL=1 holds nothing up.
"""
import http.client, itertools, json, signal, ssl, time
from cluster import main
from proxy import cut, heal, start_haproxy, start_nginx
from rig import CONTROL

# Each has the battle's first call, the one that is given up, the later one, and what must hold in the end.
BLANK, UNBLANK = ("POST", "/hosts/ana/blank", None), ("POST", "/hosts/ana/unblank", None)
PLOTS = {
    "unblank": (BLANK, UNBLANK, BLANK, lambda battle: battle["hosts"][0]["blanked"]),
    "leave": (
        ("GET", "", None),
        ("DELETE", "/hosts/bo", None),
        ("PUT", "/hosts/bo", {"room": "room-2"}),
        lambda battle: battle["hosts"][1]["seat"] is not None,
    ),
}
ports = itertools.count(9000)


class Front:
    def __init__(self, cluster, start=None, tls=False):
        self.name = (start.__name__[6:] if start else "direct") + (" with TLS" if tls else "")
        self.key, self.tls = cluster.key, tls
        self.address = ("127.0.0.1", next(ports)) if start else cluster.edge(0)
        self.process = start and start(cluster, tls, self.address)

    def link(self):
        options = {"timeout": 8, "source_address": ("127.0.0.1", next(ports))}
        if self.tls:
            return http.client.HTTPSConnection(*self.address, context=ssl._create_unverified_context(), **options)
        return http.client.HTTPConnection(*self.address, **options)

    def send(self, link, battle, call, tag):
        method, path, body = call
        headers = {"Authorization": f"Bearer {self.key}", **({"If-Match": tag} if tag else {})}
        link.request(method, f"/v1/battles/{battle}{path}", body and json.dumps(body), headers)

    def insist(self, battle, call, tag=None):
        """Gives the answer's tag."""
        for _ in range(2):
            link = self.link()
            self.send(link, battle, call, tag)
            answer = link.getresponse()
            tag = answer.getheader("ETag", tag)
            if answer.status == 200:
                return tag
        raise RuntimeError(f"{self.name}: {call} is answered {answer.status}")


class Story:
    def __init__(self, cluster, front, hold_up, plot, tagged):
        self.name = f"{front.name}, {hold_up.__name__}, {plot}{'' if tagged else ' without a tag'}"
        self.front, self.hold_up, self.battle = front, hold_up, cluster.battle()
        first, self.given_up, self.later, self.holds = PLOTS[plot]
        self.tag, self.tagged = front.insist(self.battle, first), tagged
        self.link = front.link()

    def send(self):
        self.front.send(self.link, self.battle, self.given_up, self.tagged and self.tag)

    def cut(self, which=""):
        cut(self.link.source_address[1], which)


def after_other_calls(story):
    for _ in range(20):
        story.link.request("GET", "/player/")
        story.link.getresponse().read()
    story.cut()
    story.send()
    # In the other stories the close is lost altogether.
    story.link.close()


def on_a_new_connection(story):
    story.link.connect()
    story.cut()
    story.send()


def in_the_handshake(story):
    story.cut("tcp flags & syn == 0")
    story.send()


def without_timestamps(story):
    setting = "/proc/sys/net/ipv4/tcp_timestamps"
    print(0, file=open(setting, "w"), flush=True)
    in_the_handshake(story)
    print(1, file=open(setting, "w"), flush=True)


def at_paused_edges(story):
    story.send()


def at_a_paused_proxy(story):
    story.send()


def case(cluster):
    cluster.up(edges=3)
    fronts = [Front(cluster)]
    for start, tls in itertools.product((start_nginx, start_haproxy), (False, True)):
        fronts.append(Front(cluster, start, tls))
    aside = Front(cluster)
    aside.address = cluster.edge(2)
    plain, told = [front for front in fronts if not front.tls], []

    def play(ways, paused=()):
        stories = [
            Story(cluster, front, hold_up, plot, tagged)
            for hold_up, its_fronts in ways
            for front, plot, tagged in itertools.product(its_fronts, PLOTS, (True, False))
        ]
        for story in stories:
            if paused and story.front.tls:
                story.link.connect()
        for process in [] if CONTROL else paused:
            process.send_signal(signal.SIGSTOP)
        for story in stories:
            story.hold_up(story)
        time.sleep(0.3)
        for story in stories:
            (aside if paused else story.front).insist(story.battle, story.later, story.tag)
        for process in paused:
            process.send_signal(signal.SIGCONT)
        if not paused:
            heal()
        # Unless each late call arrives, this shows nothing. Behind paused edges, a proxy may have given up too.
        for story in stories:
            if story.link.sock and (status := story.link.getresponse().status) >= 500:
                print(f"{story.name}: {status}")
                if story.hold_up is not at_paused_edges:
                    raise RuntimeError(f"{story.name}: the late call is answered {status}")
        time.sleep(2 if paused else 5)
        told.extend(stories)

    cuts = [(after_other_calls, fronts), (on_a_new_connection, fronts)]
    play([*cuts, (in_the_handshake, plain), (without_timestamps, plain)])
    play([(at_a_paused_proxy, fronts[1:])], [front.process for front in fronts[1:]])
    play([(at_paused_edges, fronts)], [edge.process for edge in cluster.edges[:2]])
    undone = [story.name for story in told if not story.holds(cluster.insist("GET", f"battles/{story.battle}"))]
    return not undone, f"of {len(told)} late calls, {len(undone)} undid a later one: {undone[:6]}"


main(case)
