// usage: node bench/hls/cost.mjs [LAYOUT]    An edge's CPU for each player that follows its playlists, without TLS.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Agent, get } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { isolate } from "../../tests/bugs/lab/process.mjs";
import { Cluster } from "../../tests/support/cluster.js";

const PLAYERS = 300;
const MEASURED_S = 15;

isolate();
const cluster = await new Cluster().start("--cell-size", "1");
const battle = await cluster.create(["Ana", "Bo"], { voting_s: 1000, media: { codec: "h264" } });
for (const number of [0, 1]) cluster.feed(battle, number);
const totals = { requests: 0, bytes: 0 };

const fetchWith = (agent, url) =>
  new Promise((done) =>
    get(url, { agent }, async (response) => {
      const parts = await response.toArray();
      assert.equal(response.statusCode, 200, `${url.pathname}: ${parts}`);
      totals.requests++;
      totals.bytes += Number(response.headers["content-length"]);
      done(url.pathname.endsWith(".m3u8") && parts.join(""));
    }),
  );

/** Reloads it each second, and fetches what is new. */
async function follow(list) {
  const agent = new Agent({ keepAlive: true });
  let seen;
  for (let due = Date.now(); ; due += 1000) {
    await sleep(Math.max(0, due - Date.now()));
    const names = (await fetchWith(agent, list)).match(/^[^#\n].*/gm);
    for (const name of seen ? names.slice(names.indexOf(seen) + 1) : []) await fetchWith(agent, new URL(name, list));
    seen = names.at(-1);
  }
}

const token = cluster.token({ role: "viewer", battle });
const entry = `${cluster.edges[0]}/v1/battles/${battle}/hls/${process.argv[2] ?? "grid.portrait1"}.m3u8?token=${token}`;
const lists = (await (await fetch(entry)).text()).match(/[\w./-]+\.m3u8/g).map((name) => new URL(name, entry));
await sleep(4000);
for (let player = 0; player < PLAYERS; player++, await sleep(3000 / PLAYERS)) lists.forEach(follow);
await sleep(5000);

const edge = cluster.fleet.node.find(({ role }) => role === "edge");
const { pid } = JSON.parse(await cluster.admin(edge, "status"));
const look = () => ({ ...totals, us: Number(readFileSync(`/proc/${pid}/schedstat`, "utf8").split(" ")[0]) / 1000 });
const before = look();
await sleep(MEASURED_S * 1000);
const after = look();
const each = (key) => Number(((after[key] - before[key]) / MEASURED_S / PLAYERS).toFixed(1));
console.log(
  JSON.stringify({ edge_us_per_s: each("us"), requests_per_s: each("requests"), bytes_per_s: each("bytes") }),
);
process.exit(0);
