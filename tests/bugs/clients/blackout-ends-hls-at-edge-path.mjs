#!/usr/bin/env tests/bugs/clients/in-namespace
// ffmpeg plays HLS behind the nginx recipe, at the addresses that the battle's `edges` call names. The network between the nodes is down
// for 6 s. Both must play on. CONTROL=1 plays at the proxy's bare name instead. DARK_S sets the time.
import { Cluster, control, main, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";
import { blackout, playThrough } from "./players.mjs";

main(async () => {
  const darkS = Number(process.env.DARK_S ?? 6);
  const cluster = await Cluster.up({ url: ({ name }) => `${PROXY}/${name}` });
  await startRecipe(cluster);
  const battle = await cluster.create({ sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const path = `/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
  await sleep(3000);
  const { edges } = await cluster.call("GET", `battles/${battle}/edges`);
  const urls = (control ? [PROXY, PROXY] : edges.slice(0, 2)).map((origin) => origin + path);
  return playThrough(urls, () => blackout(darkS));
});
