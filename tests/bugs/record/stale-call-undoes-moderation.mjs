#!/usr/bin/env node
// The platform calls through an nginx that copies calls to a second edge, one call at a time, and every call is answered 200 at its first try.
// One edge is paused meanwhile. The last call blanks a host. Then the edge goes on, and the host must still be blanked.
// CONTROL=1 pauses no edge. DIRECT=1 has no proxy: the platform's own try at the paused edge times out, is closed, and is repeated at another.
import { main, now, PROXY, range, sleep } from "./lab.mjs";

main({ proxy: !process.env.DIRECT }, async ({ cluster, call, create, control }) => {
  const battle = await create({}),
    edges = cluster.all("edge");
  let tag = "";
  const post = (base, what) =>
    fetch(`${base}/v1/battles/${battle.id}/hosts/ana/${what}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${cluster.key}`, "If-Match": tag },
      signal: AbortSignal.timeout(4000),
    });
  const saved = async (what, base = process.env.DIRECT ? edges[1].url : `http://${PROXY}:8000`) => {
    const reply = await post(base, what);
    if (reply.status !== 200) throw new Error(`${what} was answered ${reply.status}`);
    tag = reply.headers.get("ETag");
    return reply.json();
  };
  await saved("blank");
  const resume = control ? () => {} : await cluster.fail("pause", [edges[0]]);
  if (process.env.DIRECT) await post(edges[0].url, "unblank").catch(() => {});
  // nginx picks an edge at random, and after 2 s of silence another. The story goes on once it has done that for an `unblank`.
  for (const _ of range(process.env.DIRECT ? 1 : 25)) {
    const began = now();
    await saved("unblank");
    if (now() - began > 1500) break;
  }
  const blanked = await saved("blank", edges[1].url);
  await sleep(3000);
  await resume();
  await sleep(3000);
  const read = await call("GET", `battles/${battle.id}`);
  return [
    read.hosts[0].blanked,
    `the last call, blank, was answered 200 with version ${blanked.version} and blanked ${blanked.hosts[0].blanked}; ` +
      `6 s later, with no call since, the battle has version ${read.version} and blanked ${read.hosts[0].blanked}`,
  ];
});
