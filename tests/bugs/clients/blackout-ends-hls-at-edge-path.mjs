#!/usr/bin/env tests/bugs/clients/in-namespace
// ffmpeg plays HLS behind the nginx recipe, at the addresses that the battle's `edges` call names. The network between the nodes is down
// for 6 s. Both must play on. CONTROL=1 plays at the proxy's bare name instead. DARK_S sets the time.
import { Cluster, control, main, run, sleep, start } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

main(async () => {
  const darkS = Number(process.env.DARK_S ?? 6);
  const cluster = await Cluster.up({ url: ({ name }) => `${PROXY}/${name}` });
  await startRecipe(cluster);
  const battle = await cluster.create({ sizes: ["portrait0"], media: { codec: "h264", fps: 10 } });
  const path = `/v1/battles/${battle}/hls/grid.portrait0.m3u8?token=${cluster.token({ role: "viewer", battle })}`;
  await sleep(3000);
  const { edges } = await cluster.call("GET", `battles/${battle}/edges`);
  const players = (control ? [PROXY, PROXY] : edges.slice(0, 2)).map((origin) =>
    start("ffmpeg", [
      "-nostdin",
      "-v",
      "warning",
      "-i",
      origin + path,
      "-c",
      "copy",
      "-flush_packets",
      "1",
      "-f",
      "framecrc",
      "-",
    ]),
  );
  await sleep(6000);
  if (players.some(({ status }) => status !== undefined)) throw new Error(players[0].text + players[1].text);

  const rules = "tcp dport 7001 drop; tcp sport 7001 drop;";
  await run("nft", [`table ip cut { chain input { type filter hook input priority 0; ${rules} }; }`]);
  await sleep(darkS * 1000);
  await run("nft", ["delete table ip cut"]);
  await sleep(6000);
  const counts = () => players.flatMap(({ text }) => [0, 1].map((track) => text.split(`\n${track},`).length));
  const before = counts();
  await sleep(4000);
  const stopped = counts().filter((count, i) => count === before[i]).length;
  const errors = new Set(players.flatMap(({ text }) => text.match(/HTTP error \d+/g) ?? []));
  return [
    stopped === 0,
    `${stopped} of 4 tracks had stopped for good, and ${players.filter(({ status }) => status !== undefined).length} of 2 players had exited (${[...errors]})`,
  ];
});
