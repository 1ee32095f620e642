// All edges behind one name, with the recipes of examples/proxies.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import http2 from "node:http2";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { binary, Cluster, until } from "../support/cluster.js";
import { haproxyRecipe, startHaproxy } from "../support/haproxy.js";
import { freePort, oneNameRecipe, startNginx } from "../support/nginx.js";

const cluster = new Cluster();
after(() => cluster.stop());

/** An address whose kernel ignores a SYN, as its listener never accepts and its queue is full. */
async function silentPort(t) {
  const program = `const server = require("net").createServer().listen({ port: 0, host: "127.0.0.1", backlog: 1 }, () => {
    require("fs").writeSync(1, String(server.address().port));
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  });`;
  const port = Number(await once(cluster.spawn(process.execPath, ["-e", program]).stdout, "data"));
  for (let place = 0; place < 2; place++) {
    const filler = connect(port, "127.0.0.1");
    t.after(() => filler.destroy());
    await once(filler, "connect");
  }
  return `127.0.0.1:${port}`;
}

let url;
before(async () => {
  await cluster.start("--edges", "2", "--cell-size", "1");
  url = await startNginx(cluster, { http: oneNameRecipe(cluster) });
});

test("a viewer is sent to its battle's home, and leaves it when it falls silent", async () => {
  execFileSync(binary, ["fleet", cluster.fleetPath, "--proxy", url]);
  const battle = await cluster.create(["Ana", "Bo"]);
  const askers = cluster.edges.map((edge) => `${edge}/v1/battles/${battle}/edges`);
  const headers = { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` };
  for (const asker of askers) {
    await until("the edit", async () => (await (await fetch(asker, { headers })).text()).includes(`${url}/edge`));
  }

  let shown = "";
  cluster.spawn(binary, ["watch", "--fleet", cluster.fleetPath, "--edge", url, battle]).stdout.on("data", (text) => {
    shown += text;
  });
  await until("the picture", () => shown.includes("Ana"));
  const edges = cluster.fleet.node.filter(({ role }) => role === "edge");
  const status = async (edge) => JSON.parse(await cluster.admin(edge, `status?battle=${battle}`));
  const reports = await Promise.all(edges.map(status));
  const [home, other] = reports[0].load > reports[1].load ? [0, 1] : [1, 0];
  assert.equal((await cluster.call("GET", `battles/${battle}/edges`)).edges[0], `${url}/${edges[home].name}`);
  assert.equal(reports[other].load, 0);

  process.kill(reports[home].pid, "SIGSTOP");
  try {
    await until("the viewer at the other edge", async () => (await status(edges[other])).load > 0);
  } finally {
    process.kill(reports[home].pid, "SIGCONT");
  }
});

test("gifts go round a frozen edge and then a silent one within the grace, and no log has a token", async (t) => {
  const battle = await cluster.create(["Ana", "Bo"]);
  const key = cluster.fleet.secrets.platform_keys[0];
  const sendGifts = async (limitMs) => {
    const gift = async () => {
      const body = JSON.stringify({ id: randomUUID(), host: "host1", points: 5 });
      const signal = AbortSignal.timeout(limitMs);
      for (;;) {
        const answer = await fetch(`${url}/v1/battles/${battle}/votes?token=${key}`, { method: "POST", body, signal });
        if (answer.status < 500) return answer.json();
      }
    };
    for (const { verdict } of await Promise.all(Array.from({ length: 20 }, gift))) assert.match(verdict, /counted/);
  };
  const edge = cluster.fleet.node.find(({ role }) => role === "edge");
  const { pid } = JSON.parse(await cluster.admin(edge, "status"));
  process.kill(pid, "SIGSTOP");
  t.after(() => process.kill(pid, "SIGCONT"));
  await sendGifts(5000);
  const haproxy = await startHaproxy(cluster, haproxyRecipe(cluster));
  url = haproxy.url;
  await sendGifts(5000);

  url = await startNginx(cluster, {
    http: oneNameRecipe(cluster).replaceAll(new URL(cluster.edges[0]).host, await silentPort(t)),
  });
  await sendGifts(5000);
  await fetch(`${url}/edge0/v1/watch?token=${key}`);
  const logs = ["duelcast.log", "duelcast-error.log"].map((name) => readFileSync(join(cluster.folder, name), "utf8"));
  assert.match(logs[0], /votes 200 .* 504, 200/);
  assert.match(haproxy.log(), /votes 200/);
  assert.ok(![...logs, haproxy.log()].join().includes(key));
});

test("a command tries every edge, however many are silent", async (t) => {
  const mute = createServer(() => {}).listen(0, "127.0.0.1");
  await once(mute, "listening");
  t.after(() => mute.close());
  const battle = await cluster.create(["Ana", "Bo"]);
  const edges = [0, 1, 2].map((path) => `http://127.0.0.1:${mute.address().port}/${path}`).concat(cluster.edges[1]);
  const host = cluster.feed(battle, 0, ...edges.flatMap((edge) => ["--edge", edge]));
  const [first] = await Promise.race([once(host.stdout, "data"), once(host, "exit")]);
  assert.match(String(first), /Feeding as host 0/);
  host.kill();
});

const RECIPES = {
  nginx: (edges) => startNginx(cluster, { http: oneNameRecipe({ folder: cluster.folder, edges }) }),
  HAProxy: async (edges) => (await startHaproxy(cluster, haproxyRecipe({ edges }))).url,
};

for (const [name, start] of Object.entries(RECIPES)) {
  test(`${name} sends no call to a second edge, whether the first hangs or dies`, async (t) => {
    const seen = [];
    const edges = [];
    for (let number = 0; number < 2; number++) {
      const edge = createHttpServer((request, response) => {
        if (request.method === "GET") return response.end();
        seen.push(`${request.method} ${request.url}`);
        if (request.url.endsWith("dies")) request.socket.destroy();
      }).listen(0, "127.0.0.1");
      await once(edge, "listening");
      t.after(() => edge.close().closeAllConnections());
      edges.push(`http://127.0.0.1:${edge.address().port}`);
    }
    const proxy = await start(edges);
    const calls = ["POST", "PUT", "DELETE"].flatMap((method) => [`${method} /v1/hangs`, `${method} /v1/dies`]);
    const send = async ([method, path]) => (await fetch(proxy + path, { method })).status;
    for (const status of await Promise.all(calls.map((call) => send(call.split(" "))))) assert.ok(status >= 500);
    assert.deepEqual(seen.sort(), calls.sort());
  });

  test(`behind ${name} one repeat gets a call past a dead edge, and every path reaches a live one`, async () => {
    const proxy = await start([`http://127.0.0.1:${await freePort()}`, cluster.edges[1]]);
    const battle = await cluster.create(["Ana", "Bo"]);
    const headers = { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` };
    for (const base of [proxy, proxy, proxy, `${proxy}/edge1`]) {
      for (const method of ["PUT", "DELETE"]) {
        const send = () => fetch(`${base}/v1/battles/${battle}/hosts/team%2Fcy`, { method, headers });
        const answer = await send().then((first) => (first.status < 500 ? first : send()));
        headers["If-Match"] = answer.headers.get("ETag");
        const { id, seat } = (await answer.json()).hosts.at(-1);
        assert.deepEqual([id, seat], ["team/cy", method === "PUT" ? 2 : null]);
      }
      assert.equal((await fetch(`${base}/player/`)).status, 200);
    }
    const host = cluster.feed(battle, 0, "--edge", proxy);
    assert.match(String(await Promise.race([once(host.stdout, "data"), once(host, "exit")])), /Feeding as host 0/);
    host.kill();
  });
}

test("a create whose body is large names its next battle", async () => {
  const [battle, next] = [await cluster.call("POST", "battle-ids"), await cluster.call("POST", "battle-ids")];
  const rooms = Array.from({ length: 256 }, (_, room) => String(room).padStart(128, "0"));
  const answer = await fetch(`${url}/edge1/v1/battles/${battle.id}`, {
    method: "PUT",
    headers: { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` },
    body: JSON.stringify({ hosts: [{ id: "ana" }, { id: "bo" }], rooms, next: next.id }),
  });
  assert.equal((await answer.json()).next, next.id);
});

test("with HTTP/2 a page's files load together, and a back end that keeps its connection gets through", async (t) => {
  const path = join(cluster.folder, "http2.socket");
  await startNginx(cluster, { http: oneNameRecipe(cluster).replace("server {", `$& listen unix:${path} http2;`) });
  let session;
  let tag = "";
  t.after(() => session.destroy());
  const status = async (method, target) => {
    if (!session || session.closed) session = http2.connect("http://live", { createConnection: () => connect(path) });
    const authorization = `Bearer ${cluster.fleet.secrets.platform_keys[0]}`;
    const stream = session
      .request({ ":method": method, ":path": target, authorization, "if-match": tag })
      .end()
      .resume();
    const [[headers]] = await Promise.all([once(stream, "response"), once(stream, "close")]);
    tag = headers.etag ?? tag;
    return headers[":status"];
  };
  const files = Array.from({ length: 10 }, () => status("GET", "/player/"));
  assert.deepEqual(await Promise.all(files), Array(10).fill(200));

  const battle = await cluster.create(["Ana", "Bo"]);
  session.close();
  for (const call of ["blank", "unblank", "blank"]) {
    assert.equal(await status("POST", `/v1/battles/${battle}/hosts/host0/${call}`), 200, call);
  }

  // A call that an edge holds up does not undo one that was sent after it.
  const edge = cluster.fleet.node.find(({ role }) => role === "edge");
  const { pid } = JSON.parse(await cluster.admin(edge, "status"));
  process.kill(pid, "SIGSTOP");
  const heldUp = status("POST", `/edge0/v1/battles/${battle}/hosts/host0/unblank`);
  await status("POST", `/edge1/v1/battles/${battle}/hosts/host0/blank`).finally(() => process.kill(pid, "SIGCONT"));
  assert.equal(await heldUp, 412);

  await cluster.call("POST", `battles/${battle}/hosts/host0/blank`);
  for (const expected of [412, 200])
    assert.equal(await status("POST", `/v1/battles/${battle}/hosts/host0/unblank`), expected);
});

test("an edge's own path keeps a slash in a host's ID", async () => {
  const battle = await cluster.create(["Ana", "Bo"]);
  const answer = await fetch(`${url}/edge1/v1/battles/${battle}/hosts/team%2Fcy`, {
    method: "PUT",
    headers: { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` },
  });
  assert.equal((await answer.json()).hosts.at(-1).id, "team/cy");
});

test("with its lines for TLS, each recipe reaches only edges whose certificate it trusts", async () => {
  const file = (name) => join(cluster.folder, name);
  const issue = (name, issuer) => {
    const signer = issuer ? `-CA ${issuer}.crt -CAkey ${issuer}.key` : "";
    const words = `req -x509 -newkey rsa:2048 -nodes -subj /CN=${name} -keyout ${name}.key -out ${name}.crt ${signer}`;
    execFileSync("openssl", words.trim().split(" "), { cwd: cluster.folder, stdio: "ignore" });
    return readFileSync(file(`${name}.crt`));
  };
  const chain = [issue("root"), issue("upper", "root"), issue("lower", "upper"), issue("live.example", "lower")];
  writeFileSync(file("edge.crt"), Buffer.concat(chain.slice(1).reverse()));
  issue("stranger");
  const battle = await cluster.create(["Ana", "Bo"]);
  const proxy = await startNginx(cluster, { http: oneNameRecipe(cluster, file("root.crt")) });
  execFileSync(binary, ["fleet", cluster.fleetPath, "--proxy", proxy]);
  appendFileSync(
    cluster.fleetPath,
    `\n[client_tls]\ncert = "${file("edge.crt")}"\nkey = "${file("live.example.key")}"\n`,
  );
  // Edges take up TLS only at a start.
  for (const edge of cluster.fleet.node.filter(({ role }) => role === "edge"))
    process.kill(JSON.parse(await cluster.admin(edge, "status")).pid, "SIGKILL");
  const headers = { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` };
  const statusAt = async (base) => (await fetch(`${base}/v1/battles/${battle}`, { headers })).status;
  for (const base of [`${proxy}/edge0`, `${proxy}/edge1`, proxy])
    await until(base, async () => (await statusAt(base)) === 200);
  const host = cluster.feed(battle, 0, "--edge", proxy);
  assert.match(String(await Promise.race([once(host.stdout, "data"), once(host, "exit")])), /Feeding as host 0/);
  assert.equal(await statusAt(await startNginx(cluster, { http: oneNameRecipe(cluster, file("stranger.crt")) })), 503);
  for (const [authority, status] of Object.entries({ root: 200, stranger: 503 })) {
    const haproxy = await startHaproxy(cluster, haproxyRecipe(cluster, file(`${authority}.crt`)));
    for (const base of [`${haproxy.url}/edge0`, haproxy.url]) assert.equal(await statusAt(base), status);
  }
});
