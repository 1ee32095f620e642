#!/usr/bin/env tests/bugs/clients/in-namespace
// The manual's fleet of three zones with two machines each, behind the nginx recipe. One zone loses its links to the other two, while
// nginx still reaches its edges. The battle goes on, and is then taken down. No playlist may pass for live with an old newest segment,
// or outlast the take-down. CONTROL=1 leaves one of its machines connected. ADDED gives that zone more machines.
import fs from "node:fs";
import { parse } from "smol-toml";
import { Cluster, control, main, program, run, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

const ADDED = Number(process.env.ADDED ?? 0);
const MACHINES = 6 + ADDED;

main(async () => {
  const cluster = new Cluster();
  const plan = (zones, from, count) => {
    const machines = [...zones].map((zone, i) => `${zone}/m${from + i}=127.3.0.${from + i}`).join();
    const options = `--machines ${machines} --edges ${count} --mixers ${count} --proxy ${PROXY}`;
    return run(program, ["fleet", cluster.fleet, ...options.split(" ")]);
  };
  await plan("aabbcc", ADDED + 1, 6);
  if (ADDED) await plan("a".repeat(ADDED), 1, MACHINES);
  const fleet = parse(fs.readFileSync(cluster.fleet, "utf8"));
  [cluster.key, cluster.nodes] = [fleet.secrets.platform_keys[0], fleet.node];
  cluster.start(cluster.nodes);
  await run(program, ["found", "--fleet", cluster.fleet]);
  cluster.edges = [`http://127.3.0.${MACHINES}:7000`];
  await startRecipe(cluster, { edges: cluster.all("edge") });
  await sleep(3000);

  const battle = await cluster.create({ sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const token = (await run(program, ["token", "viewer", "--battle", battle, "--fleet", cluster.fleet])).stdout.trim();
  const entry = `${PROXY}/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${token}`;
  const live = new URL((await (await fetch(entry)).text()).trim().split("\n").at(-1), entry);
  /** The newest index of each playlist that was answered 200. A bundle holds four. */
  const poll = async () => {
    const texts = await Promise.all([...Array(30)].map(async () => (await fetch(live)).text()));
    return texts.flatMap((text) => text.match(/(\d+)\.m4s\n$/)?.[1] ?? []).map((bundle) => 4 * bundle + 3);
  };
  const play = async (ms) => {
    for (const end = Date.now() + ms; Date.now() < end; await sleep(500)) await poll();
  };
  await play(4000);

  const last = ADDED + (control ? 1 : 2);
  const cut = `{ ${[...Array(last).keys()].map((i) => `127.3.0.${i + 1}`)} }`;
  const rest = `127.3.0.${last + 1}-127.3.0.${MACHINES}`;
  const rules = `ip saddr ${cut} ip daddr ${rest} drop; ip saddr ${rest} ip daddr ${cut} drop;`;
  await run("nft", [`table ip cut { chain input { type filter hook input priority 0; ${rules} }; }`]);
  await play(15_000);
  const { newest_index } = await cluster.call("GET", `battles/${battle}`);
  const listed = await poll();
  const old = listed.filter((index) => index < newest_index - 6);
  await cluster.call("POST", `battles/${battle}/take-down`);
  await play(10_000);
  const after = await poll();
  return [
    listed.length === 30 && old.length === 0 && after.length === 0,
    `${listed.length} of 30 playlists came and ${old.length} were old${old.length ? `, by ${(newest_index - old[0]) / 4} s` : ""}, and ${after.length} of 30 were answered 200 10 s after the take-down`,
  ];
});
