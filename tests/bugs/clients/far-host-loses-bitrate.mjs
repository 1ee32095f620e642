#!/usr/bin/env tests/bugs/clients/in-namespace
// `duelcast host` feeds 250 ms segments over a path without a limit, whose round trip is 520 ms. CONTROL=1: it is 100 ms.
import net from "node:net";
import { Cluster, control, main, run, sleep, until } from "./lab.mjs";

await main(async () => {
  const cluster = await Cluster.up({ edges: 1, url: () => "http://127.0.0.1:8080" });
  let bytes = 0;
  const pass = (from, to) => {
    from.on("data", (data) => setTimeout(() => to.write(data), control ? 50 : 260));
    from.on("close", () => setTimeout(() => to.destroy(), 300)).on("error", () => {});
  };
  const carry = (near) => {
    const far = net.connect({ host: cluster.all("edge")[0].address, port: 7000, noDelay: true });
    near.on("data", (data) => (bytes += data.length));
    pass(near, far);
    pass(far, near);
  };
  net.createServer({ noDelay: true }, carry).listen(8080, "127.0.0.1");
  const id = await cluster.create({ media: { codec: "h264", fps: 12, segment_ms: 250 } });
  const video = `${cluster.folder}/noise.mp4`;
  const source = "-v error -f lavfi -i testsrc2=s=288x512:r=12,noise=alls=30:allf=t -t 2 -pix_fmt yuv420p -crf 18";
  await run("ffmpeg", [...source.split(" "), video]);
  const host = cluster.command(["host", id, "--as", "ana", "--video", video]);
  if (!(await until(() => /Feeding/.test(host.text), 20_000))) throw new Error(`no feed: ${host.text}`);
  await sleep(5000);
  bytes = 0;
  await sleep(10_000);
  const kbit = Math.round(bytes / 1250);
  host.kill("SIGINT");
  await host.done;
  return [kbit > 1200, `it sent ${kbit} kbit/s. ${host.lastLine()}`];
});
