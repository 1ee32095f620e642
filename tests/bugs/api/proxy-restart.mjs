// Two edges with TLS are behind the manual's HAProxy recipe, which restarts 8 s before zero, just as every viewer votes.
// The new proxy gets only a share of a core, so that a few viewers are a crowd to it and not to the process that plays them.
import fs from "node:fs";
import { tmpdir } from "node:os";
import { Viewer } from "../../../web/client/index.js";
import { voteUnenrolled } from "../../support/careless-app.js";
import { haproxyRecipe } from "../../support/haproxy.js";
import { control, now, play, program, range, run, sleep, start, until } from "../lab/case.mjs";
import { insist, request, sign } from "../lab/platform.mjs";
import { Socket } from "../lab/socket.mjs";

voteUnenrolled(Viewer);

const NAME = "http://127.5.0.1:8000";
const VIEWERS = 100;
const VOTING_S = 10;
const RECIPE_CORES = 4;
// The CPU time of `haproxy -c` on an idle core of the kind behind the manual's figures.
const USUAL_CHECK_MS = 42;
const folder = tmpdir();

async function startFleet(fleet) {
  const issue = (words) =>
    run("openssl", `req -x509 -newkey rsa:2048 -nodes -days 90 ${words}`.split(" "), { cwd: folder });
  await issue("-keyout ca.key -out fleet-ca.crt -subj /CN=ca");
  for (const name of ["edge", "node"])
    await issue(
      `-CA fleet-ca.crt -CAkey ca.key -keyout ${name}.key -out ${name}.crt -subj /CN=live.example ` +
        "-addext subjectAltName=DNS:live.example -addext basicConstraints=CA:FALSE",
    );
  const shape = "--machines m1=10.0.0.1,m2=10.0.0.2 --cell-size 1 --edges 2 --stage-cells 1";
  await run(program, ["fleet", fleet, ...shape.split(" "), "--proxy", NAME]);
  for (const n of [1, 2]) {
    await run("ip", ["address", "add", `10.0.0.${n}/32`, "dev", "lo"]);
    start(program, ["machine", `m${n}`, "--fleet", fleet, "--data", `${folder}/m${n}`]);
  }
  await run(program, ["found", "--fleet", fleet]);
}

/** Scales the recipe as the manual says, for so many cores and clients without TLS. Slower cores give more of their time. */
async function startProxy(cores, slowness = 1) {
  const recipe = haproxyRecipe(
    { edges: ["https://10.0.0.1:7000", "https://10.0.0.2:7000"] },
    `${folder}/fleet-ca.crt`,
    2000,
  )
    .replace(/bind .*/, `bind ${new URL(NAME).host}`)
    .replace(/(?<=(maxsessrate|backlog) )\d+/g, (n) => Math.round((2 * n * cores) / RECIPE_CORES));
  fs.writeFileSync(`${folder}/haproxy.cfg`, `global\n  nbthread 1\n${recipe}`);
  const [command, ...args] = ["/usr/sbin/haproxy", "-db", "-f", `${folder}/haproxy.cfg`];
  const proxy =
    cores < 1
      ? start("python3", ["tests/bugs/api/ration.py", cores * slowness, command, ...args])
      : start(command, args);
  const listens = () => fs.readFileSync("/proc/net/tcp", "utf8").includes("0100057F:1F40 00000000:0000");
  if (!(await until(listens, 10000, 10))) throw new Error(`HAProxy does not listen: ${proxy.lastLine()}`);
  return proxy;
}

/** How many times as long as usual HAProxy's work takes on these cores, and 1 at least. */
async function measureSlowness() {
  const checks = 10;
  const script = `TIMEFORMAT='%U %S'; time for _ in {1..${checks}}; do /usr/sbin/haproxy -c -q -f haproxy.cfg 2>&1; done`;
  const { stderr } = await run("bash", ["--norc", "-c", script], { cwd: folder, env: { LC_ALL: "C" } });
  const [, user, system] = stderr.match(/([.\d]+) ([.\d]+)\n$/).map(Number);
  return Math.max(1, (1000 * (user + system)) / checks / USUAL_CHECK_MS);
}

async function restart(cores) {
  globalThis.WebSocket = Socket;
  const fleet = `${folder}/fleet.toml`;
  await startFleet(fleet);
  const first = await startProxy(RECIPE_CORES);
  const slowness = await measureSlowness();
  const token = (await run(program, ["token", "platform", "--fleet", fleet])).stdout.trim();
  const [, secret] = fs.readFileSync(fleet, "utf8").match(/token_keys.*?secret = "(\w+)"/s);
  const { id } = await insist([NAME], "POST", "battle-ids", { token });
  const media = { segment_ms: 1000, fps: 4, rungs_kbit: [20, 30, 40, 50] };
  await insist([NAME], "PUT", `battles/${id}`, {
    token,
    body: { hosts: [{ id: "a" }, { id: "b" }], voting_s: VOTING_S, media },
  });
  const [zero, pictured] = [now() + VOTING_S * 1000, new Set()];
  const viewers = range(VIEWERS).map((n) => {
    const edges = [`${NAME}/edge${n % 2}`, `${NAME}/edge${1 - (n % 2)}`];
    const pass = sign({ id: "key1", secret }, { role: "viewer", battle: id, sub: `v${n}` });
    return new Viewer(edges, pass, { segment: ({ bridge }) => bridge || pictured.add(n) });
  });
  // All at once they can swamp the first proxy too, if its core is slow.
  for (const viewer of viewers) {
    viewer.join(id, { focus: 0, size: 0 });
    await sleep(10);
  }
  if (!(await until(() => pictured.size === VIEWERS, zero - now()))) throw new Error("not all viewers had a picture");
  await sleep(zero - 8000 - now());

  if (!control) {
    first.kill();
    await first.done;
  }
  for (const viewer of viewers) viewer.vote(id, 0);
  if (!control) await startProxy(cores, slowness);
  const restarted = now();
  pictured.clear();
  if (!(await until(() => pictured.size === VIEWERS, 12000)))
    return [false, `12 s after the restart, ${pictured.size} of ${VIEWERS} viewers are back`];
  const backMs = now() - restarted;
  const readFinal = async () => {
    const { json } = await request(`${NAME}/v1/battles/${id}`, { token });
    return json?.outcome && json.outcome !== "pending" && json;
  };
  const final = await until(readFinal, 20000, 500);
  if (!final) return [false, "no final can be read"];
  const { points } = final.hosts[0];
  return [points === VIEWERS, `all were back after ${backMs} ms, and the final has ${points} of ${VIEWERS} votes`];
}

export const playRestart = ({ viewersPerCore }) => play(() => restart(VIEWERS / viewersPerCore), 90);
