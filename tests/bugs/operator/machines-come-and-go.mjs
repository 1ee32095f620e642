#!/usr/bin/env node
// A fleet that has [join] is started, grown, edited, moved to new addresses and shrunk as docs/operations.md says,
// and keeps a gift throughout. Its probes, Prometheus's targets and both proxies' recipes follow it.
import assert from "node:assert/strict";
import fs from "node:fs";
import { newId, play, run, until } from "../lab/case.mjs";
import { Joinable } from "../lab/joinable.mjs";
import { insist, request } from "../lab/platform.mjs";
import { start } from "../lab/process.mjs";

const ask = (machine, path) => request(`http://${machine.address}:6991${path}`);

/** The alerts and the dashboard would stay empty for ever if a metric that they name were renamed. */
async function unknownSeries(targets) {
  const pages = await Promise.all(targets.map(({ targets: [at] }) => request(`http://${at}/metrics`)));
  const series = pages.flatMap(({ data }) => String(data).match(/^duelcast_\S+/gm));
  const known = new Set(series.flatMap((name) => [name, name.replace(/\{.*/, "")]));
  const text = ["alerts.yml", "dashboard.json"].map((name) => fs.readFileSync(`packaging/${name}`, "utf8")).join();
  return text.match(/duelcast_\w+(\{.*?\})?/g).filter((name) => !known.has(name));
}

/** nginx listens at 127.5.0.1:8000, and HAProxy only checks its file. */
function followWithProxies({ folder, machines }) {
  const follow = (name, edit, ...reload) => {
    fs.writeFileSync(`${folder}/${name}.recipe`, edit(fs.readFileSync(`examples/proxies/${name}`, "utf8")));
    const files = [`${folder}/${name}.recipe`, `${folder}/${name}`];
    start("examples/proxies/follow-fleet", [machines[0].address, ...files, ...reload]);
  };
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`);
  const main = `daemon off; user root; pid nginx.pid; events {} http { ${temporary.join(" ")} include nginx.con[f]; }`;
  fs.writeFileSync(`${folder}/main.conf`, main);
  const nginx = ["-p", folder, "-c", "main.conf", "-e", "stderr"];
  start("/usr/sbin/nginx", nginx);
  const placed = (text) => text.replaceAll("/var/log/nginx", folder).replace("server {", "$& listen 127.5.0.1:8000;");
  follow("nginx.conf", placed, "/usr/sbin/nginx", ...nginx, "-s", "reload");
  const check = `/usr/sbin/haproxy -c -f ${folder}/haproxy.cfg && cp ${folder}/haproxy.cfg ${folder}/checked.cfg`;
  follow("haproxy.cfg", (text) => text.replace(/bind .*/, "bind :8001"), "sh", "-c", check);
}

await play(async () => {
  const fleet = new Joinable();
  const writeAuthority = async () => {
    const key = ["-newkey", "ed25519", "-nodes", "-keyout", "ca.key"];
    await run("openssl", ["req", "-x509", ...key, "-out", "ca.crt", "-subj", "/CN=hook"], { cwd: fleet.folder });
    return fs.readFileSync(`${fleet.folder}/ca.crt`, "utf8");
  };
  const call = (machine, method, path, body) =>
    insist([`http://${machine.address}:7000`], method, path, { body, token: fleet.key });
  const soon = async (what, test) => assert(await until(test, 20_000, 200), what);
  const refusal = async (more, secret) => {
    const machine = { address: fleet.newAddress(), zone: "a", folder: newId(), ...more };
    assert.equal(await fleet.start(machine, [], secret), 2);
    return fs.readFileSync(`${fleet.data(machine)}.log`, "utf8");
  };

  try {
    const authority = await writeAuthority();
    const webhook = `[webhook]\nurl = "https://127.4.0.2:9000"\nsecret = "${newId()}"\nca = "ca.crt"\n`;
    await fleet.found(3, (text) => `${text}\n[link_tls]\nfrom_secret = true\n${webhook}`);
    assert.doesNotMatch(await fleet.awaitWell(), /can still go back/);
    const [first, second, third] = fleet.machines;
    const { id } = await call(first, "POST", "battle-ids");
    await call(first, "PUT", `battles/${id}`, { hosts: [{ id: "a" }, { id: "b" }], voting_s: 600 });

    followWithProxies(fleet);
    const [fresh, ingest] = [fleet.add(), fleet.add()];
    const authorityOnFresh = () => fs.readFileSync(`${fleet.data(fresh)}/fleet.live/ca.crt`, "utf8");
    fleet.start(fresh);
    fleet.start(ingest, ["--role", "ingest"]);
    await soon("it is not ready at first", async () => (await ask(fresh, "/readyz")).status === 503);
    for (const machine of [fresh, ingest])
      await soon("it is ready", async () => (await ask(machine, "/readyz")).status === 200);
    assert.equal(fleet.stateOf(fresh, fresh), "serving");
    await soon(
      "nginx leads to it",
      async () => (await request("http://127.5.0.1:8000/m3-edge0/player/")).status === 200,
    );
    const checked = `${fleet.folder}/checked.cfg`;
    await soon("HAProxy has it", () => fs.existsSync(checked) && /^backend m3-edge0/m.test(fs.readFileSync(checked)));
    await soon("no more are wanted", async () =>
      /^duelcast_fleet_wanted_machines 0$/m.test((await ask(fresh, "/metrics")).data),
    );
    const targets = (await ask(fresh, "/targets")).json;
    assert.equal(targets.length, 5 + fleet.fileOn(fresh).node.length);
    assert.deepEqual(await unknownSeries(targets), []);
    fleet.stop(ingest, "SIGTERM");
    assert.equal(authorityOnFresh(), authority);
    const gift = await call(fresh, "POST", `battles/${id}/votes`, { id: newId(), host: "a", points: 7 });
    assert.equal(gift.verdict, "counted");

    assert.match(await refusal({ name: "other" }, newId()), /cannot join: .* another secret/);
    assert.match(await refusal({ name: fresh.name }), /cannot join: the name m3 is in use/);

    const renewed = await writeAuthority();
    const editor = { EDITOR: "sed -i 's/^edge_viewers.*/edge_viewers = 999/'" };
    await fleet.command(["fleet", fleet.fleet, "--edit", "--renew"], editor);
    await soon("the edit arrives", () => fleet.fileOn(fresh).settings.edge_viewers === 999);
    assert.equal(authorityOnFresh(), renewed);
    await assert.rejects(
      fleet.command([
        "fleet",
        fleet.fleet,
        "--tally-cells",
        "2",
        "--machines",
        `m3=${fresh.address}`,
        "--cell-size",
        "1",
      ]),
      /too few lasting machines/,
    );

    await Promise.all([first, second, third].map((machine) => fleet.stop(machine)));
    await fleet.stop(fresh);
    fleet.start(fresh);
    await soon("a machine restarts without a writer", async () => (await ask(fresh, "/readyz")).status === 200);
    assert.doesNotMatch(String((await ask(fresh, "/metrics")).data), /wanted_machines/);
    for (const machine of [first, second, third]) machine.address = fleet.newAddress();
    for (const machine of [first, second, third]) fleet.start(machine);
    await soon("all are back", () => fleet.fileOn(fresh).node.every(({ address }) => !/^127.2.0.[123]$/.test(address)));
    await fleet.awaitWell();
    assert.equal((await call(fresh, "GET", `battles/${id}`)).hosts[0].points, 7);

    assert.equal(await fleet.stop(fresh, "SIGTERM"), 0);
    assert.equal(fleet.stateOf(fresh), "leaving");
    await fleet.command(["status"]);
    return [true, "machines join, are refused, restart, move and leave"];
  } catch (error) {
    if (error instanceof assert.AssertionError) return [false, error.message.replaceAll("\n", " ")];
    throw error;
  }
});
