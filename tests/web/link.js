// The browser's link to the edges, which a test can slow down or darken below TCP. Other clients have other addresses.
import { assertIsolated, run } from "../bugs/lab/process.mjs";

const hosts = (edges) => edges.map((edge) => new URL(edge).hostname);

export class Link {
  /** Call it before the cluster starts. It refuses any network but the test's own. */
  static async open() {
    assertIsolated();
    await run("ip", "link set lo mtu 1500 gso_max_segs 1".split(" "));
    await run("tc", "qdisc add dev lo root handle 1: htb".split(" "));
    await run("tc", "class add dev lo parent 1: classid 1:1 htb rate 450kbit".split(" "));
    await run("tc", "qdisc add dev lo parent 1:1 pfifo limit 20".split(" "));
    await run("tc", "class add dev lo parent 1: classid 1:2 htb rate 900kbit".split(" "));
    await run("tc", "qdisc add dev lo parent 1:2 pfifo limit 100".split(" "));
    await run("nft", [
      `table ip phone { set dark { type ipv4_addr; }; set slow { type ipv4_addr; }; set lossy { type ipv4_addr; };
      set narrow { type inet_service; };
      chain input { type filter hook input priority 0;
        ip saddr 127.0.0.1 ip daddr @dark drop; ip daddr 127.0.0.1 ip saddr @dark drop;
        ip daddr 127.0.0.1 ip saddr @lossy numgen random mod 100 < 2 drop; };
      chain output { type filter hook output priority 0; ip daddr 127.0.0.1 ip saddr @slow meta priority set "1:1";
        tcp sport @narrow meta priority set "1:2"; }; }`,
    ]);
    return new Link();
  }

  /** `how` is "dark", "slow" for 450 kbit/s, or "lossy" for 2% of the packets to the browser. */
  impair(how, edges) {
    return run("nft", [`add element ip phone ${how} { ${hosts(edges)} }`]);
  }

  /** Holds what a proxy sends to so many kbit/s, behind a queue of 100 packets. */
  async narrow(proxy, kbit) {
    await run("tc", `class change dev lo parent 1: classid 1:2 htb rate ${kbit}kbit`.split(" "));
    await run("nft", [`add element ip phone narrow { ${new URL(proxy).port} }`]);
  }

  /** All of them, unless some dark ones are named. */
  heal(edges) {
    if (edges) return run("nft", [`delete element ip phone dark { ${hosts(edges)} }`]);
    return run("nft", [["dark", "slow", "lossy", "narrow"].map((set) => `flush set ip phone ${set}`).join("; ")]);
  }
}
