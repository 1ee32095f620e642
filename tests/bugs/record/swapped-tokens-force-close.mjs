#!/usr/bin/env node
// 200 viewers watch at edge1 and twelve at edge0, under tokens with a `jti`. edge0 is killed for good 8 s before zero. The
// twelve swap their valid tokens just then, resume at another edge and vote. CONTROL=1: they keep their tokens.
import { client, main, newId, now, range, sleep, THIN_MEDIA, until } from "./lab.mjs";

main({}, async ({ cluster, call, create, control }) => {
  const { Viewer } = await client(),
    media = THIN_MEDIA,
    { id, zero } = await create({ voting_s: 16, result_s: 30, media }),
    token = (n) => cluster.token({ role: "viewer", battle: id, sub: `v${n}`, jti: newId() }),
    viewers = [];
  for (const n of range(212)) {
    viewers.push(new Viewer(n < 12 ? cluster.urls : [cluster.urls[1]], token(n), {}));
    viewers[n].join(id, { focus: 0, size: 0 });
    await sleep(10);
  }
  const movers = viewers.slice(0, 12);
  await sleep(zero - 8000 - now());
  await cluster.fail("power", [cluster.all("edge")[0]]);
  if (!control) for (const [n, viewer] of movers.entries()) viewer.setToken(token(n));
  await sleep(zero - 2000 - now());
  const votes = await Promise.all(movers.map((viewer) => viewer.vote(id, 1)));
  const final = await until(
    async () => {
      const read = await call("GET", `battles/${id}`, undefined, cluster.urls.slice(1));
      return read.outcome !== "pending" && read;
    },
    100000,
    500,
  );
  return [
    final.outcome === "exact",
    `${votes.filter(({ verdict }) => verdict === "counted").length} of 12 movers voted; the result is ${final.outcome}, ${(final.closed_ms - zero) / 1000} s after zero`,
  ];
});
