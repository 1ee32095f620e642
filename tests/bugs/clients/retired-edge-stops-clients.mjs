#!/usr/bin/env tests/bugs/clients/in-namespace
// Behind the nginx recipe an edge is retired by the manual, and its lines are taken out of nginx. Later each of the other
// edges is restarted in turn. Clients still know the retired edge's path, which now reaches any edge.
// CONTROL=1 leaves the retired edge's lines in nginx.
import { Cluster, client, control, main, program, run, sleep } from "./lab.mjs";
import { configure, PROXY, startRecipe } from "./nginx.mjs";

await main(async () => {
  const cluster = await Cluster.up({ edges: 3, url: ({ name }) => `${PROXY}/${name}` });
  const edges = cluster.all("edge");
  const nginx = await startRecipe(cluster, { edges, reloads: true });
  cluster.edges = [PROXY];

  const names = ["a", "b", "c", "d"];
  const battle = await cluster.create({ hosts: names.map((id) => ({ id, room: id })) });
  const command = (verb, claims) => cluster.command([verb, battle, "--edge", PROXY, "--token", cluster.token(claims)]);
  const hosts = names.map((id) => command("host", { role: "host", room: id, sub: id }));
  const watchers = names.map((room) => command("watch", { role: "viewer", room }));
  const { Viewer } = await client();
  const viewers = [];
  for (const room of [...names, ...names]) {
    viewers.push(await Viewer.connect(PROXY, cluster.token({ role: "viewer", room }), battle, {}));
    viewers.at(-1).join(battle, { focus: 0, size: 0 });
  }
  await sleep(3000);

  const retired = edges.pop();
  await run(program, ["fleet", cluster.fleet, "--drain", retired.name]);
  await sleep(7000);
  await run(program, ["fleet", cluster.fleet, "--remove", retired.name]);
  await sleep(1000);
  cluster.signal([retired], "SIGTERM");
  await retired.child.done;
  if (!control) configure(cluster, { edges, reloads: true });
  nginx.kill("SIGHUP");
  await sleep(2000);
  const gone = (list) => list.filter(({ status }) => status !== undefined);
  if (gone([...hosts, ...watchers]).length > 0) throw new Error("a command ended before any restart");

  // The pages read the battle like this, at each change of its version and on the way to the next battle.
  const refusals = new Map();
  const read = (viewer) => viewer.get(battle).catch(({ code }) => refusals.set(viewer, code));
  const reading = setInterval(() => viewers.forEach(read), 250);
  for (const edge of [...edges, ...edges]) {
    cluster.signal([edge], process.env.SIGNAL ?? "SIGKILL");
    await edge.child.done;
    await sleep(1000);
    cluster.start([edge]);
    await cluster.awaitReady([edge]);
    await sleep(2000);
  }
  clearInterval(reading);
  const ended = gone([...hosts, ...watchers]);
  for (const child of ended) console.log(`${child.spawnargs[1]} exited ${child.status}: ${child.lastLine()}`);
  const { feeding } = await cluster.call("GET", `battles/${battle}`);
  return [
    ended.length === 0 && refusals.size === 0,
    `${gone(hosts).length} of 4 hosts and ${gone(watchers).length} of 4 watchers quit, ${feeding.length} hosts are feeding, ` +
      `and viewer.get was refused for ${refusals.size} of 8 JavaScript viewers ${[...new Set(refusals.values())]}`,
  ];
});
