// usage: node bench/hls/main.mjs [WAY...]    LAYOUT names what is opened, and PLAYERS who opens it.
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { isolate, run } from "../../tests/bugs/lab/process.mjs";
import { Cluster } from "../../tests/support/cluster.js";
import { freePort, listens, startHlsCache } from "../../tests/support/nginx.js";
import { openPhone } from "../../tests/web/browser.js";
import { FPS, PLAYERS } from "./players.mjs";

const SETTLE_S = 12;
const MEASURED_S = 12;
const FAULT_S = 6;
// The top rung of the test pictures does not fit.
const NARROW_BYTES_PER_S = 600_000 / 8;
let narrow = false;

isolate();
const cluster = await new Cluster().start("--cell-size", "1");
const rig = { ...(await openPhone()), blank: `${cluster.edges[0]}/player/`, folder: cluster.folder };
const hasMediaMtx = spawnSync("which", ["mediamtx"]).status === 0;
const chosen =
  process.env.PLAYERS?.split(" ") ?? Object.keys(PLAYERS).filter((name) => name !== "mediamtx" || hasMediaMtx);

const WAYS = {
  edge: () => cluster.edges[0],
  nginx: () => startHlsCache(cluster),
  async varnish() {
    const port = await freePort();
    const edge = new URL(cluster.edges[0]);
    const [, recipe] = readFileSync("docs/hls.md", "utf8").match(/```vcl\n(.*?)```/s);
    const file = `${cluster.folder}/hls.vcl`;
    writeFileSync(file, recipe.replace("edge0.example", edge.hostname).replace("7000", edge.port));
    const words = `-F -j none -T none -n ${cluster.folder}/varnish -a 127.0.0.1:${port} -f ${file}`;
    cluster.spawn("/usr/sbin/varnishd", words.split(" "));
    await listens(port);
    return `http://127.0.0.1:${port}`;
  },
};

async function signalStage(signal, then) {
  const stage = cluster.fleet.node.find(({ role }) => role === "stage");
  const { pid } = JSON.parse(await cluster.admin(stage, "status"));
  process.kill(pid, signal);
  await sleep(FAULT_S * 1000);
  process.kill(pid, then);
}

const PHASES = {
  calm() {},
  stall: () => signalStage("SIGSTOP", "SIGCONT"),
  async blackout() {
    const ports = `{ ${[...new Set(cluster.fleet.node.map((node) => node.link_port))]} }`;
    const rules = `tcp dport ${ports} drop; tcp sport ${ports} drop;`;
    await run("nft", [`table ip cut { chain input { type filter hook input priority 0; ${rules} }; }`]);
    await sleep(FAULT_S * 1000);
    await run("nft", ["delete table ip cut"]);
  },
  // The cell has no other member, so it comes back without the hosts' chunks.
  restart: () => signalStage("SIGSTOP", "SIGKILL"),
  async narrow() {
    narrow = true;
    await sleep(FAULT_S * 1000);
  },
};

async function* downlink(chunks) {
  for await (const chunk of chunks) {
    for (let at = 0; at < chunk.length; at += 4096) {
      const part = chunk.subarray(at, at + 4096);
      if (narrow) await sleep((1000 * part.length) / NARROW_BYTES_PER_S);
      yield part;
    }
  }
}

/** Passes bytes on unchanged, and counts the requests among them. */
async function meter(origin, port) {
  const { hostname, port: theirs } = new URL(origin);
  const counts = { requests: 0 };
  const server = createServer((player) => {
    const upstream = connect(theirs, hostname);
    player.on("data", (bytes) => (counts.requests += bytes.toString().match(/^GET /gm)?.length ?? 0));
    pipeline(player, upstream, downlink, player, () => {});
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return counts;
}

const battle = await cluster.create(["Ana", "Bo"], { voting_s: 1000, media: { codec: "h264", fps: FPS } });
for (const number of [0, 1]) cluster.feed(battle, number);
const players = [];
for (const way of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(WAYS)) {
  const origin = await WAYS[way]();
  for (const name of chosen) {
    const port = 20_000 + players.length;
    const counts = await meter(origin, port);
    const token = cluster.token({ role: "viewer", battle, sub: `${way}-${name}` });
    const path = `/v1/battles/${battle}/hls/${process.env.LAYOUT ?? "grid.portrait"}.m3u8?token=${token}`;
    const read = await PLAYERS[name](`http://127.0.0.1:${port}${path}`, rig);
    players.push({ name: `${way}_${name}`, look: async () => ({ ...(await read()), ...counts, at: Date.now() }) });
  }
}

const figures = {};
const lookAtAll = () => Promise.all(players.map(({ look }) => look()));
for (const [phase, fault] of Object.entries(PHASES)) {
  await fault();
  await sleep(SETTLE_S * 1000);
  const before = await lookAtAll();
  await sleep(MEASURED_S * 1000);
  const rows = (await lookAtAll()).map((after, place) => {
    const perSecond = (key) =>
      Number(((1000 * (after[key] - before[place][key])) / (after.at - before[place].at)).toFixed(2));
    const [video, sound, requests] = ["video", "sound", "requests"].map(perSecond);
    figures[`${players[place].name}_${phase}_played_share`] = Math.min(video, sound);
    if (phase === "calm") figures[`${players[place].name}_requests_per_s`] = requests;
    return [players[place].name, { video, sound, requests, ...after.notes }];
  });
  console.log(phase);
  console.table(Object.fromEntries(rows));
}
console.log(JSON.stringify(figures));
process.exit(0);
