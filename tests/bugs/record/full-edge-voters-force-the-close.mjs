#!/usr/bin/env node
// Edges behind nginx are at their limit of connections, and three viewers watch. Five others get in only to vote, and go on
// trying to join. CONTROL=1: they do not vote.
import { fill, shrink } from "../lab/full-edges.mjs";
import { client, main, now, range, sleep, until } from "./lab.mjs";

const SHAPE = { logs: 1, proxy: true };

main(SHAPE, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client();
  await shrink(cluster, cluster.all("edge"));
  const other = await create({ voting_s: 600 });
  const { id, created_ms } = await create({ voting_s: 16, result_s: 100 });
  const zero = created_ms + 16000;
  const join = (sub, listener = {}) => {
    const viewer = new Viewer(cluster.urls, cluster.token({ role: "viewer", battle: id, sub }), listener);
    viewer.join(id, { focus: 0, size: 0 });
    return viewer;
  };
  const phases = new Map();
  for (const n of range(3)) join(`w${n}`, { segment: ({ phase }) => phases.set(n, phase) });
  if (!(await until(() => phases.size === 3, 5000))) throw new Error("no picture");
  const held = await Promise.all(cluster.all("edge").map((edge) => fill(cluster, edge, other.id)));
  await sleep(zero - 6000 - now());
  const voters = range(5).map((n) => join(`v${n}`));
  if (!control) for (const voter of voters) voter.vote(id, 0);
  await until(() => phases.get(0) !== "voting", 80000);
  for (const socket of held.flat()) socket.close();
  const { outcome, closed_ms, hosts } = await finalOf(id);
  return [
    closed_ms - zero < 7000 && hosts[0].points === (control ? 0 : 5),
    `the close was ${outcome}, ${closed_ms - zero} ms after zero, with ${hosts[0].points} points`,
  ];
});
