// Faults of the network and of processes. Each function that starts one gives the function that ends it.
import { sleep } from "./case.mjs";
import { firewall } from "./firewall.mjs";

export { firewall };

/** Stopped for seven tenths of each second, as by a CPU quota. */
function stutter(cluster, nodes) {
  let on = true;
  const loop = (async () => {
    while (on) {
      cluster.signal(nodes, "SIGSTOP");
      await sleep(700);
      cluster.signal(nodes, "SIGCONT");
      await sleep(300);
    }
  })();
  return () => {
    on = false;
    return loop;
  };
}

/** A target is a node, or for faults of the network anything with an address. */
export async function fail(cluster, kind, targets, { others = [], rate = 300, percent = 20 } = {}) {
  const set = (some) => `{ ${[...new Set(some.map((target) => target.address))]} }`;
  const own = set(targets);
  const within = `ip saddr ${own} ip daddr ${own} accept`;
  const both = (what) => [within, `ip saddr ${own} ${what}`, `ip daddr ${own} ${what}`];
  const sometimes = `numgen random mod 100 < ${percent} drop`;
  const machines = cluster.nodes.map(({ address }) => address.replace(/\d+$/, "0/24"));
  const rules = {
    dark: both("drop"),
    lossy: both(sometimes),
    limit: both(`limit rate over ${rate}/second burst 50 packets drop`),
    deaf: [within, `ip daddr ${own} drop`],
    mute: [within, `ip saddr ${own} drop`],
    door: [`ip daddr ${own} tcp dport 7000 drop`, `ip saddr ${own} tcp sport 7000 drop`],
    "door-in": [`ip daddr ${own} tcp dport 7000 drop`],
    "door-lossy": [`ip daddr ${own} tcp dport 7000 ${sometimes}`],
    split: [`ip saddr ${own} ip daddr ${set(others)} drop`, `ip daddr ${own} ip saddr ${set(others)} drop`],
    blackout: [...new Set(machines.map((machine) => `ip saddr ${machine} ip daddr ${machine} accept`)), "drop"],
  };
  if (rules[kind]) return firewall(rules[kind]);
  if (kind === "stutter") return stutter(cluster, targets);
  if (kind === "pause") {
    cluster.signal(targets, "SIGSTOP");
    return async () => cluster.signal(targets, "SIGCONT");
  }
  if (!["kill", "term", "power"].includes(kind)) throw new Error(`there is no fault "${kind}"`);
  // A machine that loses power sends no resets.
  const light = kind === "power" && (await firewall(rules.dark));
  await cluster.stop(targets, kind === "term" ? "SIGTERM" : "SIGKILL");
  return async () => {
    if (light) await light();
    cluster.start(targets);
  };
}
