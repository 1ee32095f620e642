#!/usr/bin/env tests/bugs/clients/in-namespace
// Behind the nginx recipe, one edge of two loses its links to the other nodes, while nginx still reaches it. The battle goes on, and is
// then taken down. No playlist may pass for live with an old newest segment, or outlast the take-down. CONTROL=1 kills that edge instead.
import { Cluster, control, main, run, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

main(async () => {
  const cluster = await Cluster.up({ url: ({ name }) => `${PROXY}/${name}` });
  await startRecipe(cluster);
  const battle = await cluster.create({ sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const entry = `${PROXY}/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
  const live = new URL((await (await fetch(entry)).text()).trim().split("\n").at(-1), entry);
  /** The newest index of each playlist that was answered 200. A bundle holds four. */
  const poll = async () => {
    const texts = await Promise.all([...Array(12)].map(async () => (await fetch(live)).text()));
    return texts.flatMap((text) => text.match(/(\d+)\.m4s\n$/)?.[1] ?? []).map((bundle) => 4 * bundle + 3);
  };
  const play = async (ms) => {
    for (const end = Date.now() + ms; Date.now() < end; await sleep(500)) await poll();
  };
  await play(4000);

  const { address, child } = cluster.all("edge")[1];
  const rules = `ip daddr ${address} tcp dport != 7000 drop; ip saddr ${address} tcp sport != 7000 drop;`;
  if (control) child.kill("SIGKILL");
  else await run("nft", [`table ip cut { chain input { type filter hook input priority 0; ${rules} }; }`]);
  await play(6000);
  const { newest_index } = await cluster.call("GET", `battles/${battle}`);
  const listed = await poll();
  const old = listed.filter((index) => index < newest_index - 6);
  await cluster.call("POST", `battles/${battle}/take-down`);
  await play(2000);
  const after = await poll();
  return [
    listed.length === 12 && old.length === 0 && after.length === 0,
    `${listed.length} of 12 playlists came and ${old.length} were old${old.length ? `, by ${(newest_index - old[0]) / 4} s` : ""}, and ${after.length} of 12 were answered 200 2 s after the take-down`,
  ];
});
