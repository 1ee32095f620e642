#!/usr/bin/env tests/bugs/clients/in-namespace
// `host --listen` waits for its first sender. That connects while the stage is paused for 15 s, and connects again whenever it is
// dropped, as OBS does. The host must be on the air soon after. CONTROL=1: the sender connects 5 s before the pause.
import { Cluster, control, hex, main, sleep, until } from "./lab.mjs";
import { startSender } from "./pictures.mjs";

main(async () => {
  const cluster = await Cluster.up();
  const key = hex();
  const battle = await cluster.create({ media: { codec: "h264", fps: 10 }, sizes: ["portrait0"] });
  const host = cluster.command(["host", battle, "--as", "ana", "--listen", "srt://127.0.0.1:9000", "--key", key]);
  const send = () =>
    startSender(`srt://127.0.0.1:9000?passphrase=${key}`, 120)
      .done.then(() => sleep(1000))
      .then(send);
  await sleep(2000);
  if (control) send();
  await sleep(5000);
  cluster.signal(cluster.all("stage"), "SIGSTOP");
  if (!control) send();
  await sleep(15_000);
  cluster.signal(cluster.all("stage"), "SIGCONT");
  await sleep(5000);
  const fed = await until(async () => (await cluster.call("GET", `battles/${battle}`)).feeding.length, 10_000);
  return [
    !!fed,
    `the host is ${fed ? "" : "not "}on the air after the outage: ${host.status ?? "running"}, "${host.lastLine()}"`,
  ];
});
