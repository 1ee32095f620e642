#!/usr/bin/env node
// Six viewers watch at an edge of "us", whose other edges are at their limit of connections. Theirs is killed, and "eu" has room.
// CONTROL=1: they have spectators' tokens, whose sockets a full edge does not open.
import { fill, shrink } from "../lab/full-edges.mjs";
import { Socket } from "../lab/socket.mjs";
import { control, main, now, range, until, Viewer } from "./regions.mjs";

main({}, async ({ cluster, nodes, urls, create, person }) => {
  const [own, ...others] = nodes("us", "edge");
  await shrink(cluster, others);
  const { id } = await create("eu", { voting_s: 600 });
  const [viewers, pictured] = [[], range(6).fill(0)];
  for (const n of range(6)) {
    const token = cluster.token({ role: control ? "spectator" : "viewer", battle: id, sub: `w${n}` });
    Socket.owners.set(token, { address: person("us", id).address });
    const segment = ({ bridge }) => bridge || (pictured[n] = now());
    viewers.push(await Viewer.connect(urls("us"), token, id, { segment }));
  }
  for (const edge of others) await fill(cluster, edge, id);
  for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
  const since = (time) => pictured.filter((at) => at > time).length;
  if (!(await until(() => since(0) === 6, 20000))) throw new Error("no picture");
  await cluster.stop([own]);
  const killed = now() + 500;
  await until(() => since(killed) === 6, 20000);
  return [since(killed) === 6, `${since(killed)} of 6 viewers had a picture again after ${now() - killed + 500} ms`];
});
