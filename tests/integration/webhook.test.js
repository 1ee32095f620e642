// Platforms that answer a webhook in unusual but lawful ways.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { createServer } from "node:tls";
import { fileURLToPath } from "node:url";
import { Cluster, until } from "../support/cluster.js";

const answers = {
  "interim answers come first": (socket) =>
    socket.end("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n"),
  "TLS ends without notice": (socket) => socket.write("HTTP/1.0 200 OK\r\n\r\nthanks", () => socket.destroy()),
  "the body is cut short": (socket) => socket.end("HTTP/1.1 200 OK\r\nContent-Length: 99999999\r\n\r\nthanks"),
  "the body never ends": (socket) => socket.write("HTTP/1.1 200 OK\r\n\r\nthanks"),
};

test("a result is delivered once, with the address's credentials", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--cell-size", "1");
  const [cert, key] = ["hook.crt", "hook.key"].map((name) => join(cluster.folder, name));
  const kind = "-x509 -newkey ed25519 -nodes -subj /CN=hook -addext subjectAltName=IP:127.0.0.1".split(" ");
  execFileSync("openssl", ["req", ...kind, "-out", cert, "-keyout", key], { stdio: "ignore" });
  let answer;
  const posts = [];
  const server = createServer({ cert: readFileSync(cert), key: readFileSync(key) }, (socket) => {
    let post = "";
    socket.on("error", () => {});
    socket.on("data", (bytes) => {
      post += bytes;
      if (!post.endsWith("}")) return;
      posts.push(post);
      answer(socket);
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  await cluster.edit((fleet) => {
    fleet.webhook = { url: `https://ana:p%40ss@127.0.0.1:${server.address().port}/`, secret: "hook", ca: cert };
  });

  for (const [name, how] of Object.entries(answers)) {
    answer = how;
    const before = await cluster.webhookPosts("delivered");
    await cluster.call("POST", `battles/${await cluster.create(["Ana", "Bo"])}/close`);
    await until(`a delivery when ${name}`, async () => (await cluster.webhookPosts("delivered")) > before);
  }
  assert.equal(await cluster.webhookPosts("failed"), 0);
  assert.equal(posts.length, Object.keys(answers).length);
  assert.match(posts[0], new RegExp(`^Authorization: Basic ${btoa("ana:p@ss")}\r$`, "m"));
  assert.match(posts[0], /^User-Agent: duelcast\/\d/m);
  assert.match(posts[0], /^Host: 127/m);
});

const OWN_NETWORK = ["--map-root-user", "--net", "--mount"];
const skip = spawnSync("unshare", [...OWN_NETWORK, "true"]).status !== 0 && "it needs namespaces of its own";

test("results get past a silent first name server and a silent first address", { skip }, () => {
  const script = fileURLToPath(new URL("silent-names.js", import.meta.url));
  const { status, stderr } = spawnSync("unshare", [...OWN_NETWORK, process.execPath, script], { encoding: "utf8" });
  assert.equal(status, 0, stderr);
});

test("a host's drop is posted, also after a refusal, and never where results go", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--cell-size", "1");
  const posts = [];
  const server = createHttpServer(async (request, response) => {
    const { outcome, feeding } = await json(request);
    response.writeHead(posts.push(`${request.url} ${outcome} [${feeding}]`) === 2 ? 503 : 204).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const origin = `http://127.0.0.1:${server.address().port}`;
  await cluster.edit((fleet) => {
    fleet.webhook = { url: `${origin}/results`, feeds_url: `${origin}/feeds`, secret: "hook" };
  });
  const battle = await cluster.create(["Ana", "Bo"]);
  const host = cluster.feed(battle, 1);
  await until("its arrival", () => posts[0]);
  host.kill("SIGKILL");
  await until("its drop, twice", () => posts[2]);
  await cluster.call("POST", `battles/${battle}/close`);
  await until("the result", () => posts[3]);
  assert.deepEqual(posts, ["/feeds pending [host1]", "/feeds pending []", "/feeds pending []", "/results exact []"]);
});
