#!/usr/bin/env tests/bugs/clients/in-namespace
// Four small faults of `watch` and `host`. CASE=sizes, ring, head or colon runs one. CONTROL=1 leaves each trigger out.
import { Cluster, control, main, program, run, sleep, start } from "./lab.mjs";

const exits = (child, ms) => Promise.race([child.done.then(() => true), sleep(ms, false)]);
const CASES = {
  // A room's token expires during a battle, and the next one allows another size only.
  async sizes(cluster) {
    const next = await cluster.create(control ? {} : { sizes: ["portrait0"] });
    const id = await cluster.create({ result_s: 1, next });
    const watch = cluster.command(["watch", id, "--token", cluster.token({ role: "viewer", room: "room-1" }, 4)]);
    await sleep(5000);
    await cluster.call("POST", `battles/${id}/end`);
    return (await exits(watch, 6000)) && `watch did not follow: ${watch.lastLine()}`;
  },
  // Two ended battles name each other.
  async ring(cluster) {
    const second = await cluster.mint();
    const first = await cluster.create({ result_s: 0, next: second });
    await cluster.create({ result_s: 0, next: control ? null : first }, second);
    for (const id of [first, second]) await cluster.call("POST", `battles/${id}/end`);
    await sleep(2500);
    const host = cluster.command(["host", first, "--as", "ana"]);
    if (await exits(host, 5000)) return false;
    host.kill("SIGKILL");
    const opened = (await run("awk", ["/^Tcp: [0-9]/ { print $6 }", "/proc/net/snmp"])).stdout.trim();
    return `host goes round a ring without a word (${opened} connections)`;
  },
  async head(cluster) {
    const [id, reader] = [await cluster.create({ voting_s: control ? 1 : 300, result_s: 0 }), "head -2"];
    const pipe = start("sh", ["-c", `${program} watch ${id} | ${reader}`], { env: cluster.env });
    return !(await exits(pipe, 12_000)) && "watch outlives its reader";
  },
  async colon(cluster) {
    const [id, name] = [await cluster.create({ media: { codec: "h264" } }), control ? "take1.ts" : "take:1.ts"];
    await run("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", "testsrc=d=2", `${cluster.folder}/${name}`]);
    const host = start(program, ["host", id, "--as", "ana", "--video", name], {
      env: cluster.env,
      cwd: cluster.folder,
    });
    return (await exits(host, 3000)) && host.lastLine();
  },
};

await main(async () => {
  const cluster = await Cluster.up();
  const faults = [];
  for (const name of process.env.CASE ? [process.env.CASE] : Object.keys(CASES))
    faults.push(await CASES[name](cluster));
  return [!faults.some(Boolean), faults.filter(Boolean).join("; ") || "all is well"];
});
