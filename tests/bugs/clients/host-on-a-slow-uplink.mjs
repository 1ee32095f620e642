#!/usr/bin/env tests/bugs/clients/in-namespace
// `duelcast host` sends a noisy video over an uplink that drops what exceeds 1 Mbit/s. CONTROL=1: the uplink has no limit.
import { Cluster, control, main, run, sleep, until } from "./lab.mjs";

await main(async () => {
  const cluster = await Cluster.up({ edges: 1 });
  const id = await cluster.create({ media: { codec: "h264", fps: 10 } });
  const video = `${cluster.folder}/noise.mp4`;
  const source = "-v error -f lavfi -i testsrc2=s=288x512:r=10,noise=alls=30:allf=t -t 2 -pix_fmt yuv420p -crf 18";
  await run("ffmpeg", [...source.split(" "), video]);
  await run("ip", "link set lo mtu 1500 gso_max_size 1500".split(" "));
  // On loopback, commands send from these addresses.
  const rule = "ip saddr 127.255.0.0/16 limit rate over 125 kbytes/second drop";
  if (!control) await run("nft", [`table ip uplink { chain input { type filter hook input priority 0; ${rule}; }; }`]);
  const host = cluster.command(["host", id, "--as", "ana", "--video", video]);
  const taken = async () => {
    const metrics = await (await fetch(`http://${cluster.all("edge")[0].address}:7002/metrics`)).text();
    return Number(metrics.match(/^duelcast_chunks_saved_total (\d+)/m)[1]);
  };
  if (!(await until(taken, 20_000))) throw new Error(`no feed: ${host.text}`);
  await sleep(5000);
  const before = await taken();
  await sleep(15_000);
  const count = (await taken()) - before;
  return [count >= 40, `${count} of 60 chunks were taken`];
});
