#!/usr/bin/env tests/bugs/clients/in-namespace
// The platform calls through the nginx recipe of examples/proxies, as printed. One edge is paused for some seconds.
// A moderator shows a host again, and then hides her. Both calls are answered 200, one after the other.
// CONTROL=1 leaves out the pause. VIA=example uses the client of examples/backend in place of nginx (needs `npm ci`).
import { Cluster, control, main, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

await main(async () => {
  const cluster = await Cluster.up();
  const battle = await cluster.create();
  let call;
  if (process.env.VIA === "example") {
    const { tsImport } = await import(`${process.cwd()}/node_modules/tsx/dist/esm/api/index.mjs`);
    const { Duelcast } = await tsImport(`${process.cwd()}/examples/backend/duelcast.ts`, import.meta.url);
    const platform = new Duelcast(cluster.edges, cluster.key);
    call = (method, target) => platform.call(method, target);
  } else {
    await startRecipe(cluster);
    const headers = { Authorization: `Bearer ${cluster.key}`, "If-Match": "" };
    call = async (method, target, repeats = 2) => {
      const answer = await fetch(`${PROXY}/v1/${target}`, { method, headers });
      headers["If-Match"] = answer.headers.get("ETag") ?? headers["If-Match"];
      if ([412, 503].includes(answer.status) && repeats > 0) return call(method, target, repeats - 1);
      if (!answer.ok) throw new Error(`${target}: ${answer.status}`);
      return answer.json();
    };
  }
  const blanked = (answer) => answer.hosts[0].blanked;
  const paused = control ? [] : [cluster.all("edge")[0]];

  // nginx picks the edge. The story needs the first call to meet the paused edge, and the second not to.
  for (let round = 1; round <= (control ? 5 : 25); round++) {
    await call("POST", `battles/${battle}/hosts/ana/blank`);
    cluster.signal(paused, "SIGSTOP");
    const began = Date.now();
    if (blanked(await call("POST", `battles/${battle}/hosts/ana/unblank`))) throw new Error("unblank did nothing");
    const shownMs = Date.now() - began;
    if (!blanked(await call("POST", `battles/${battle}/hosts/ana/blank`))) throw new Error("blank did nothing");
    const hiddenMs = Date.now() - began;
    await sleep(500);
    cluster.signal(paused, "SIGCONT");
    await sleep(2000);
    if (!blanked(await call("GET", `battles/${battle}`))) {
      return [
        false,
        `unblank was answered 200 at ${shownMs} ms and then blank at ${hiddenMs} ms, but the host is on show (round ${round})`,
      ];
    }
  }
  return [true, "the host stayed hidden after each blank"];
});
