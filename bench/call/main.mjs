// usage: node bench/call/main.mjs [PART...]
import { spawnSync } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { sum } from "../../tests/bugs/lab/node.mjs";
import { isolate } from "../../tests/bugs/lab/process.mjs";
import { ingestNodes } from "../../tests/bugs/pages/calling.mjs";
import { until } from "../../tests/support/cluster.js";
import { Studio } from "./studio.mjs";

const WARM_UP_MS = 10_000;
const MEASURED_MS = 25_000;
const BAD_PATH = { round_trip_ms: 80, loss_percent: 2 };

isolate();
const studio = await new Studio().open();
const program = spawnSync("which", ["mediamtx"], { encoding: "utf8" }).stdout.trim();
const mediaMtx = program && (await studio.startMediaMtx(program));
let rounds = 0;

/** Each has the names and functions of Studio.host, and is host N of one battle. */
async function inCall(count, path, feeds = false) {
  const hosts = await Promise.all(
    Array.from({ length: count }, () => studio.host(path, feeds ? "720x1280" : undefined)),
  );
  const battle = await studio.create(hosts.map(String), { media: { codec: "h264" }, start: "manual" });
  const token = (number) => studio.token({ role: "host", sub: `host${number}`, battle });
  await Promise.all(
    hosts.map((host, number) =>
      host.do("join", { token: token(number), battle, feeds, paces: process.env.PACE !== "0" }),
    ),
  );
  await sleep(WARM_UP_MS);
  return hosts;
}

async function inMediaMtx(count, path) {
  const hosts = await Promise.all(Array.from({ length: count }, () => studio.host(path)));
  const round = ++rounds;
  const url = (number) => `${mediaMtx.url}/round${round}-host${number}`;
  await Promise.all(hosts.map((host, number) => host.do("publish", `${url(number)}/whip`)));
  await sleep(4000);
  for (const [own, host] of hosts.entries()) {
    for (const number of hosts.keys())
      if (number !== own) await host.do("subscribe", `host${number}`, `${url(number)}/whep`);
  }
  await sleep(WARM_UP_MS);
  return hosts;
}

const leave = (hosts) => Promise.all(hosts.map((host) => host.close()));

/** What those listeners get in the next so many ms. Throws unless they hear most beeps. */
async function listen(hosts, ms, listeners = hosts) {
  const totals = () => Promise.all(listeners.map((host) => host.do("totals")));
  const [began, before] = [Date.now(), await totals()];
  await sleep(ms);
  const after = await totals();
  const grown = (key) => sum(after.map((each, place) => each[key] - before[place][key]));
  const logs = await Promise.all(hosts.map((host) => host.do("log")));
  const delaysOf = ([id, beeps]) =>
    beeps.filter((at) => at > began).map((at) => at - logs[Number(id.slice(4))].said.findLast((said) => said < at));
  const delays = listeners.flatMap((host) => Object.entries(logs[hosts.indexOf(host)].heard).flatMap(delaysOf));
  const pairs = listeners.length * (hosts.length - 1);
  if (delays.length < (0.7 * pairs * ms) / 1000) throw new Error(`only ${delays.length} beeps were heard`);
  if (process.env.VERBOSE) console.error(delays.map(Math.round).join(" "));
  delays.sort((a, b) => a - b);
  return {
    mouth_to_ear_ms: delays[Math.floor(delays.length / 2)],
    mouth_to_ear_p95_ms: delays[Math.floor(0.95 * (delays.length - 1))],
    concealed_percent: (100 * grown("concealed")) / grown("samples"),
    frames_per_s: (1000 * grown("frames")) / pairs / ms,
  };
}

const named = (prefix, figures) =>
  Object.fromEntries(Object.entries(figures).map(([key, value]) => [prefix + key, value]));

/** Runs `measure` on a call of Duelcast's, and then on one of MediaMTX's. */
async function compare(count, path, measure) {
  const figures = {};
  for (const [prefix, open] of [["", inCall], ...(mediaMtx ? [["mediamtx_", inMediaMtx]] : [])]) {
    const hosts = await open(count, path);
    Object.assign(figures, named(prefix, await measure(hosts, prefix !== "")));
    await leave(hosts);
  }
  return figures;
}

function cpuSeconds(pids) {
  const ofThread = (pid) => (thread) =>
    Number(readFileSync(`/proc/${pid}/task/${thread}/schedstat`, "utf8").split(" ")[0]);
  return sum(pids.flatMap((pid) => readdirSync(`/proc/${pid}/task`).map(ofThread(pid)))) / 1e9;
}

const PARTS = {
  clean: () => compare(2, {}, (hosts) => listen(hosts, MEASURED_MS)),

  "bad-path": () => compare(2, BAD_PATH, async (hosts) => named("bad_path_", await listen(hosts, MEASURED_MS))),

  // The two others send 300 kbit/s of pictures, and about 100 of sound.
  "narrow-path": () =>
    compare(3, {}, async (hosts, isPeer) => {
      hosts[0].setPath({ down_kbit: 250 });
      await sleep(5000);
      const figures = listen(hosts, 5000, [hosts[0]]);
      return named("narrow_path_", await (isPeer ? figures.catch(() => ({ mouth_to_ear_ms: null })) : figures));
    }),

  // Each also feeds her battle in 720p, over an uplink of 4 Mbit/s.
  async "beside-chunks"() {
    const hosts = await inCall(2, { round_trip_ms: 40, up_kbit: 4000 }, true);
    const figures = await listen(hosts, MEASURED_MS);
    await leave(hosts);
    return named("beside_chunks_", figures);
  },

  // Both hosts are on the node, so both must move.
  async failure() {
    const hosts = await inCall(2, {});
    const gaps = [];
    for (const signal of ["SIGSTOP", "SIGKILL", "SIGSTOP", "SIGKILL"]) {
      const port = await hosts[0].do("port");
      const { pid } = (await ingestNodes(studio.fleet)).find(({ call_port }) => call_port === port);
      const failedAt = Date.now();
      process.kill(pid, signal);
      await sleep(4000);
      const logs = await Promise.all(hosts.map((host) => host.do("log")));
      gaps.push(
        ...logs.map((log) => ((log.gaps.findLast(({ to }) => to > failedAt)?.to ?? Infinity) - failedAt) / 1000),
      );
      if (signal === "SIGSTOP") process.kill(pid, "SIGCONT");
      await sleep(4000);
    }
    await leave(hosts);
    return { heard_again_s: Math.max(...gaps), heard_again_best_s: Math.min(...gaps) };
  },

  six: () =>
    compare(6, {}, async (hosts, isPeer) => {
      // An earlier part's processes may still be ending.
      const nodes = await until("six processes", async () => {
        const all = await ingestNodes(studio.fleet);
        return (isPeer || all.flatMap(({ children }) => children).length === hosts.length) && all;
      });
      const pids = isPeer ? [mediaMtx.pid] : nodes.flatMap(({ pid, children }) => [pid, ...children]);
      const [began, used] = [Date.now(), cpuSeconds(pids)];
      const figures = await listen(hosts, MEASURED_MS);
      const cores = (cpuSeconds(pids) - used) / ((Date.now() - began) / 1000);
      return { cores_per_host: cores / hosts.length, ...named("six_", figures) };
    }),
};

const wanted = process.argv.length > 2 ? process.argv.slice(2) : Object.keys(PARTS);
if (!wanted.every((name) => name in PARTS)) throw new Error(`the parts are: ${Object.keys(PARTS).join(" ")}`);
const report = {};
const rounded = (_, value) => (typeof value === "number" ? Number(value.toPrecision(3)) : value);
for (const name of wanted) {
  const figures = await PARTS[name]();
  console.error(name, JSON.stringify(figures, rounded));
  Object.assign(report, figures);
}
await studio.stop();
console.log(JSON.stringify(report, rounded));
