#!/usr/bin/env tests/bugs/clients/in-namespace
// Behind the nginx recipe, a viewer has used up her allowance at one edge of two, and the other is paused. She sends each further vote once.
// None that is answered `rate_limited` may be in the final. CONTROL=1: no edge is paused.
import { Cluster, control, hex, main, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

main(async () => {
  const cluster = await Cluster.up({ settings: { viewer_votes_per_s: 1 }, url: ({ name }) => `${PROXY}/${name}` });
  await startRecipe(cluster);
  const battle = await cluster.create();
  const token = cluster.token({ role: "viewer", battle });
  const vote = async (base, host) => {
    const body = JSON.stringify({ id: hex(), host });
    const options = { method: "POST", body, headers: { Authorization: `Bearer ${token}` } };
    return (await fetch(`${base}/v1/battles/${battle}/votes?visit=${battle}`, options)).status;
  };
  await Promise.all(Array.from({ length: 75 }, () => vote(`${PROXY}/edge0`, "ana")));
  const paused = control ? [] : cluster.all("edge").slice(1);
  cluster.signal(paused, "SIGSTOP");
  const statuses = await Promise.all(Array.from({ length: 30 }, () => vote(PROXY, "bo")));
  cluster.signal(paused, "SIGCONT");
  await sleep(3000);
  const limited = statuses.filter((status) => status === 429).length;
  if (limited === 0) throw new Error("no vote was limited");
  const { points } = (await cluster.final(battle)).hosts[1];
  return [points <= 30 - limited, `of 30 votes, ${limited} were answered rate_limited, and the final has ${points}`];
});
