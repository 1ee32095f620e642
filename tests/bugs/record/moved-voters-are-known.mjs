#!/usr/bin/env node
// An edge with the viewers of three battles is killed, and all but one of each go on at another: under a new token of
// the same `sub`, under a token without one that they had renewed before, and without watching. CONTROL=1 kills none.
import { client, main, range, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, call, create, control }) => {
  const { Viewer } = await client(),
    kinds = ["sub", "jti", "only votes"],
    voting_s = 14;
  const crowds = await Promise.all(
    kinds.map(async (kind) => {
      const { id } = await create({ voting_s, result_s: 30 });
      const token = (n, turn) =>
        cluster.token({
          role: "viewer",
          battle: id,
          ...(kind === "jti" ? { jti: `${n} ${turn}` } : { sub: `v${n}`, iat: turn }),
        });
      const viewers = range(7).map((n) => new Viewer(cluster.urls, token(n, 1), {}));
      if (kind !== "only votes") for (const viewer of viewers) viewer.join(id, { focus: 0, size: 0 });
      await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)));
      return { id, viewers, renew: () => viewers.map((viewer, n) => viewer.setToken(token(n, 2))) };
    }),
  );
  await sleep(2500);
  crowds[1].renew();
  await sleep(2500);
  const stopped = control || cluster.stop([cluster.all("edge")[0]]);
  crowds[0].renew();
  for (const { viewers } of crowds) viewers[0].close();
  await stopped;
  const read = () => Promise.all(crowds.map(({ id }) => call("GET", `battles/${id}`)));
  await until(async () => (await read()).every((battle) => battle.outcome !== "pending"), 25000, 500);
  const outcomes = (await read()).map((battle) => battle.outcome);
  return [
    outcomes.every((outcome) => outcome === "exact"),
    `the outcomes were ${outcomes.map((outcome, n) => `${outcome} (${kinds[n]})`).join(", ")}`,
  ];
});
