#!/usr/bin/env node
// 60 of 960 viewers are at an edge that is killed (SIG=SIGTERM: stopped) 25 s before zero. All go on at the other edge,
// and vote there. At zero nine in ten of the audience leave with Leave and a close frame. CONTROL=1 kills no edge.
import { client, main, now, range, Socket, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const env = (name, value) => Number(process.env[name] ?? value),
    [few, many, stay] = [env("FEW", 60), env("MANY", 900), env("STAY", 10)],
    { Viewer } = await client(),
    media = { segment_ms: 1000, fps: 5, rungs_kbit: [20, 40, 80, 160] },
    { id, zero } = await create({ voting_s: 40, result_s: 30, media });
  // As a browser does.
  Socket.prototype.close = function () {
    this.send(Buffer.from([3, 232]), 8);
    this.readyState = 3;
    this.tcp.end();
  };
  const viewers = [];
  for (const n of range(few + many)) {
    const edges = cluster.urls.slice(n < few ? 0 : 1, 2),
      viewer = new Viewer(edges, cluster.viewerToken(id, `v${n}`), {});
    viewer.join(id, { focus: 0, size: 0 });
    viewers.push(viewer);
    if (n % 50 === 49) await sleep(150);
  }
  const vote = async () =>
    (await Promise.all(viewers.map((viewer) => viewer.vote(id, 0)))).filter((a) => /counted/.test(a.verdict)).length;
  let saved = await vote();
  await sleep(zero - 25000 - now());
  if (!control) await cluster.stop([cluster.all("edge")[0]], process.env.SIG ?? "SIGKILL");
  await sleep(8000);
  saved += await vote();
  const served = viewers.filter((viewer) => viewer.served).length;
  console.log(
    `${served} of ${viewers.length} are served, and ${saved} votes saved, ${(zero - now()) / 1000} s before zero`,
    cluster.urls.map((url) => viewers.filter((v) => v.edge === url).length),
  );
  await sleep(zero - env("LEAVE_S", 0) * 1000 - now());
  for (const [n, viewer] of viewers.entries())
    if (n % stay) {
      viewer.leave();
      viewer.close();
    }
  const final = await finalOf(id);
  return [
    final.outcome === "exact",
    `${final.outcome}, ${(final.closed_ms - zero) / 1000} s after zero, with ${final.hosts[0].points} of ${saved} votes`,
  ];
});
