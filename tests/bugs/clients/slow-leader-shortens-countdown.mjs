#!/usr/bin/env tests/bugs/clients/in-namespace
// The stage member that leads a battle has a wall clock that is 20 s ahead. It dies while a second member is paused for 12 s, and one with a
// right clock takes over. Back at live, a viewer's countdown must be the battle's. CONTROL=1: all clocks are right.
import { Cluster, client, control, main, program, sleep, start, until } from "./lab.mjs";

main(async () => {
  const { Viewer } = await client();
  const cluster = await Cluster.up();
  const [leader, second] = cluster.all("stage");
  leader.child.kill("SIGTERM");
  await leader.child.done;
  const clock = {
    LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
    FAKETIME: control ? "+0" : "+20",
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
  };
  const args = ["node", leader.name, "--fleet", cluster.fleet, "--data", `${cluster.folder}/data`];
  leader.child = start(program, args, { env: { ...process.env, ...clock } });
  await cluster.awaitReady([leader]);
  await sleep(6000);
  const battle = await until(async () => {
    const id = await cluster.create({ voting_s: 40 });
    return (control || (await cluster.call("GET", `battles/${id}`)).created_ms > Date.now() + 10_000) && id;
  }, 20_000);
  if (!battle) throw new Error("that member leads no battle");

  let segmentMs, last;
  const viewer = await Viewer.connect(cluster.edges[0], cluster.token({ role: "viewer", battle }), battle, {
    joined: (media) => (segmentMs = media.segmentMs),
    segment: (segment) => (last = { ...segment, at: Date.now() }),
  });
  viewer.join(battle, { focus: 0, size: 0 });
  await sleep(5000);
  leader.child.kill("SIGKILL");
  second.child.kill("SIGSTOP");
  await sleep(12_000);
  second.child.kill("SIGCONT");
  await sleep(8000);
  await until(() => viewer.countdown.leftMs === 0, 60_000);
  if (last.bridge || Date.now() - last.at > 1500) throw new Error("the viewer is not live");
  const leftS = (last.countdown * segmentMs) / 1000;
  return [leftS <= 2, `the live viewer's countdown ended while its segments had ${leftS} s left`];
});
