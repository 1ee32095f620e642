#!/usr/bin/env tests/bugs/clients/in-namespace
// The stage is paused, and a player asks an edge for a playlist that it has not given out. The edge gets SIGTERM. It must answer the
// request under way, and so stop without its time running out. CONTROL=1: the edge has given that playlist out before.
import { Cluster, control, main, sleep } from "./lab.mjs";

main(async () => {
  const cluster = await Cluster.up();
  const battle = await cluster.create({ sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  await sleep(3000);
  const token = cluster.token({ role: "viewer", battle });
  const entry = await fetch(`${cluster.edges[0]}/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${token}`);
  const playlist = new URL((await entry.text()).trim().split("\n").at(-1), entry.url);
  if (control) await fetch(playlist);
  cluster.signal(cluster.all("stage"), "SIGSTOP");
  await sleep(4000);
  const asked = fetch(playlist).then(
    (answer) => answer.status,
    () => undefined,
  );
  await sleep(500);
  const [{ child }, began] = [cluster.all("edge")[0], Date.now()];
  child.kill("SIGTERM");
  await child.done;
  const status = await asked;
  return [status !== undefined, `the edge stopped after ${Date.now() - began} ms, and answered ${status ?? "nothing"}`];
});
