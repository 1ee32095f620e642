#!/usr/bin/env node
// Viewers vote in battles that their edge lacks, and leave, while the tally is paused. That edge, the relays and the tally then die.
// Each voter whose vote is missing must be unheard. CONTROL=1: the edge has the battles already.
import { client, main, range, sleep, until } from "./lab.mjs";

const [BATTLES, VOTERS] = [3, 2];
const GRID = { focus: 0, size: 0 };

main({ logs: 3 }, async ({ cluster, call, control }) => {
  const { Viewer } = await client();
  await sleep(1500);
  const [first, , last] = cluster.urls;
  const atFirst = (method, path, body) => call(method, path, body, [first]);
  const create = async (voting_s) => {
    const { id } = await atFirst("POST", "battle-ids");
    await atFirst("PUT", `battles/${id}`, {
      hosts: [{ id: "ana" }, { id: "bo" }],
      rooms: ["r"],
      voting_s,
      result_s: 60,
    });
    return id;
  };
  const watch = (url, battle, claims) => {
    const viewer = new Viewer([url], cluster.token({ room: "r", ...claims }), {});
    viewer.join(battle, GRID);
    return viewer;
  };
  const other = await create(300);
  const voters = range(BATTLES * VOTERS).map((n) => watch(last, other, { role: "viewer", sub: `voter${n}` }));
  await until(() => voters.every((voter) => voter.countdown.known), 10_000);
  const battles = await Promise.all(range(BATTLES).map(() => create(8)));
  for (const id of battles) watch(first, id, { role: "viewer", sub: "stays" });
  if (control) for (const id of battles) watch(last, id, { role: "spectator" });
  await sleep(1000);

  await cluster.fail("pause", cluster.all("tally"));
  for (const [n, voter] of voters.entries()) {
    voter.vote(battles[n % BATTLES], 0);
    voter.leave();
  }
  await sleep(100);
  for (const voter of voters) voter.close();
  await sleep(550);
  const restartEdge = await cluster.fail("kill", [cluster.all("edge")[2], ...cluster.all("relay")]);
  const restartTally = await cluster.fail("kill", cluster.all("tally"));
  await restartEdge();
  await restartTally();

  const finalOf = async (id) => {
    const battle = await atFirst("GET", `battles/${id}`);
    return battle.outcome !== "pending" && battle;
  };
  const finals = await Promise.all(battles.map((id) => until(() => finalOf(id), 100_000, 500)));
  // A voter whom the edge had no time to report is in no roster.
  const lacking = (final) => Math.min(VOTERS, final.voters - 1) - final.hosts[0].points;
  return [
    finals.every((final) => final.unheard_voters >= lacking(final)),
    finals.map((final) => `${lacking(final)} lack a vote and ${final.unheard_voters} are unheard`).join("; "),
  ];
});
