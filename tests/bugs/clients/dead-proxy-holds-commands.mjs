#!/usr/bin/env tests/bugs/clients/in-namespace
// As docs/operations.md says, two machines run the nginx recipe for eight edges, and the name has both addresses. The machine with the
// first address loses its power. `watch`, `host` and `vote` must go on through the other proxy as they do after an edge's loss: a
// picture is due within 2 s + 2 s + 0.2 s. CONTROL=1: the machine of the edge in use loses its power instead. EDGES sets their number.
import fs from "node:fs";
import { Cluster, control, main, run, sleep, start, until } from "./lab.mjs";
import { configure } from "./nginx.mjs";

const SITE = "http://live.example:8000";
const PROXIES = ["127.2.9.1", "127.2.9.2"];

main(async () => {
  const cluster = await Cluster.up({ edges: Number(process.env.EDGES ?? 8), url: ({ name }) => `${SITE}/${name}` });
  const { folder } = cluster;
  fs.writeFileSync(`${folder}/hosts`, PROXIES.map((ip) => `${ip} live.example\n`).join(""));
  await run("mount", ["--bind", `${folder}/hosts`, "/etc/hosts"]);
  configure(cluster, { edges: cluster.all("edge") });
  const recipe = fs.readFileSync(`${folder}/nginx.conf`, "utf8");
  for (const ip of PROXIES) {
    fs.writeFileSync(`${folder}/${ip}.conf`, recipe.replace(/listen \S+;/, `listen ${ip}:8000;`));
    start("nginx", ["-e", "stderr", "-c", `${folder}/${ip}.conf`]);
  }
  const battle = await cluster.create();
  await sleep(2000);
  const watch = cluster.command(["watch", battle]);
  cluster.command(["host", battle, "--as", "ana"]);
  if (!(await until(() => watch.text.includes("(live"), 10_000))) throw new Error(`no picture: ${watch.text}`);
  await sleep(2000);

  const peers = (await run("ss", ["-tnH", "state", "established", "dport", "7000"])).stdout;
  const home = (await cluster.call("GET", `battles/${battle}/edges`)).edges[0].split("/").at(-1);
  const dead = control ? cluster.nodes.find(({ name }) => name === home).address : PROXIES[0];
  if (control && !peers.includes(`${dead}:7000`)) throw new Error("the home is not in use");
  await run("nft", [
    `table ip cut { chain input { type filter hook input priority 0; ip daddr ${dead} drop; ip saddr ${dead} drop; }; }`,
  ]);
  const diedAt = Date.now();
  const took = (what) => what.then(() => ((Date.now() - diedAt) / 1000).toFixed(1));
  const vote = cluster.command(["vote", battle, "bo"]);
  const voted = took(vote.done);
  await sleep(300);
  const seen = watch.text.length;
  const alive = cluster.edges.find((edge) => new URL(edge).hostname !== dead);
  let offAir = 0;
  const timer = setInterval(async () => {
    if (!(await cluster.call("GET", `battles/${battle}`, undefined, alive)).feeding.includes("ana")) offAir += 0.1;
  }, 100);
  const pictureS = await took(until(() => /\((live|held|no video)/.test(watch.text.slice(seen)), 60_000));
  const voteS = await voted;
  await sleep(5000);
  clearInterval(timer);
  return [
    pictureS <= 4.2 && voteS <= 4.2 && offAir < 2,
    `watch had a picture after ${pictureS} s, the host was off the air for ${offAir.toFixed(1)} s, and vote exited ${vote.status} after ${voteS} s`,
  ];
});
