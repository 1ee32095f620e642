#!/usr/bin/env tests/bugs/clients/in-namespace
// An edge gives out 24 playlists and is then cut off for 5 s, in which their battles are taken down. Each is next asked for once, at
// its own moment around the cut's end. None may be given out again. CONTROL=1: there is no cut.
import { Cluster, control, main, run, sleep } from "./lab.mjs";

await main(async () => {
  const cluster = await Cluster.up();
  const [{ address }, url] = [cluster.all("edge")[1], cluster.edges[1]];
  const settings = { sizes: ["portrait0"], media: { codec: "h264", fps: 10 } };
  const battles = await Promise.all([...Array(8)].map(() => cluster.create(settings)));
  const open = async (battle, layout) => {
    const entry = `${url}/v1/battles/${battle}/hls/${layout}.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
    const live = new URL((await (await fetch(entry)).text()).trim().split("\n").at(-1), entry);
    if (!(await fetch(live)).ok) throw new Error("no playlist");
    return live;
  };
  await sleep(2000);
  const lists = await Promise.all(
    battles.flatMap((id) => ["grid", "seat0", "seat1"].map((layout) => open(id, layout))),
  );

  const rules = `ip daddr ${address} tcp dport != 7000 drop; ip saddr ${address} tcp sport != 7000 drop;`;
  await run("nft", [`table ip cut { chain input { type filter hook input priority 0; ${control ? "" : rules} }; }`]);
  await sleep(2000);
  await Promise.all(battles.map((id) => cluster.call("POST", `battles/${id}/take-down`)));
  await sleep(2000);
  const asked = lists.map((live, i) => sleep(i * 70).then(async () => (await fetch(live)).status));
  await sleep(1000);
  await run("nft", ["delete table ip cut"]);
  const given = (await Promise.all(asked)).filter((status) => status === 200).length;
  return [given === 0, `${given} of ${lists.length} playlists were answered 200 over 2 s after their take-down`];
});
