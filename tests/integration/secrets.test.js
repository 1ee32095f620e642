// Key rotation as docs/configuration.md describes it, and what the nodes let out meanwhile.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";
import { stringify } from "smol-toml";
import WebSocket from "ws";
import { binary, Cluster, until } from "../support/cluster.js";

process.env.SPDLOG_LEVEL = "debug";
const cluster = new Cluster();
const secrets = [];
let battle;

function freshSecret() {
  secrets.push(randomBytes(32).toString("hex"));
  return secrets.at(-1);
}

const statusWith = async (token, edge) => (await fetch(`${edge}/v1/battles/${battle}?token=${token}`)).status;
const everyEdgeAnswers = (status, token) =>
  until(`status ${status}`, async () =>
    (await Promise.all(cluster.edges.map((edge) => statusWith(token, edge)))).every((seen) => seen === status),
  );

/** Twelve characters of a secret count as a leak. */
function assertNoSecretIn(text, where) {
  for (const secret of secrets) {
    for (let at = 0; at + 12 <= secret.length; at++) {
      assert.ok(!text.includes(secret.slice(at, at + 12)), `${where} shows a secret:\n${text}`);
    }
  }
}

before(async () => {
  await cluster.start();
  const { node, platform_keys, token_keys } = cluster.fleet.secrets;
  secrets.push(node, platform_keys[0], token_keys[0].secret);
  battle = await cluster.create(["Amber", "Blue"], { voting_s: 3600 });
});

after(() => cluster.stop());

test("platform and token keys rotate with no moment without a working key, and sockets stay open", async (t) => {
  const old = [cluster.fleet.secrets.platform_keys[0], cluster.token({ role: "viewer", battle })];
  secrets.push(old[1].split(".")[2]);
  const socket = new WebSocket(`${cluster.edges[0].replace("http", "ws")}/v1/watch?token=${old[1]}`);
  t.after(() => socket.terminate());
  await once(socket, "open");

  await cluster.edit(({ secrets: keys }) => {
    keys.platform_keys.push(freshSecret());
    keys.token_keys.push({ id: "key2", secret: freshSecret() });
  });
  const { platform_keys, token_keys } = cluster.fleet.secrets;
  const fresh = [platform_keys[1], cluster.token({ role: "viewer", battle }, token_keys[1])];
  for (const token of [...old, ...fresh]) await everyEdgeAnswers(200, token);

  await cluster.edit(({ secrets: keys }) => {
    keys.platform_keys.shift();
    keys.token_keys.shift();
  });
  for (const token of old) await everyEdgeAnswers(401, token);
  for (const token of fresh) await everyEdgeAnswers(200, token);
  socket.ping();
  await once(socket, "pong");
});

test("after the node secret changes, restarted nodes find the others", async () => {
  await cluster.edit((fleet) => {
    fleet.secrets.node = freshSecret();
  });
  await cluster.killBusiest("stage", battle);
  await cluster.call("POST", `battles/${battle}/votes`, { id: "1".repeat(32), host: "host0", points: 5 });
  await until("every node", () => spawnSync(binary, ["status", "--fleet", cluster.fleetPath]).status === 0);
});

test("no log, admin page or status shows a secret, after refusals and failed webhooks too", async () => {
  await cluster.edit((fleet) => {
    // An edge refuses the post.
    fleet.webhook = { url: `${cluster.edges[0]}/hook?key=${freshSecret()}`, secret: freshSecret() };
  });
  await cluster.call("POST", `battles/${battle}/close`);
  const folder = dirname(cluster.fleetPath);
  const names = readdirSync(folder).filter((name) => name.endsWith(".log"));
  const logs = () => names.map((name) => readFileSync(join(folder, name), "utf8")).join("");
  await until("a failed webhook", () => logs().includes("the webhook failed"));
  assertNoSecretIn(await (await fetch(`${cluster.edges[0]}/v1/battles?token=${freshSecret()}`)).text(), "a refusal");

  assertNoSecretIn(logs(), "a log");
  for (const node of cluster.fleet.node) {
    for (const path of ["status", "metrics", "readyz"]) assertNoSecretIn(await cluster.admin(node, path), path);
  }
  assertNoSecretIn(spawnSync(binary, ["status", "--json", "--fleet", cluster.fleetPath]).stdout.toString(), "status");
});

test("a mistake beside a secret is named without it", () => {
  const good = readFileSync(cluster.fleetPath, "utf8");
  const { node, platform_keys, token_keys } = cluster.fleet.secrets;
  const path = join(cluster.folder, "mistaken.toml");
  for (const secret of [node, platform_keys[0], token_keys[0].secret]) {
    const mistakes = [secret, `"${secret}`, `${secret}"`, `“${secret}”`, `"${secret}" ${secret}`, `"\\${secret}\\q"`];
    mistakes.push(
      `0x${secret}`,
      `["${secret}"]`,
      `{${secret} = 1}`,
      `"x"\n${secret}`,
      `"x"\n${secret}=\n`,
      `"x"\n${secret}=1`,
    );
    for (const mistake of mistakes) {
      writeFileSync(path, good.replace(`"${secret}"`, mistake));
      const { status, stderr } = spawnSync(binary, ["status", "--fleet", path], { encoding: "utf8" });
      assert.equal(status, 2, mistake);
      assert.match(stderr, /mistaken.toml:\d+: /);
      assertNoSecretIn(stderr, mistake);
    }
  }
});

test("founding proves the node secret without sending it, and the proof opens no other node", async (t) => {
  const requests = [];
  const tap = createServer((request, response) => {
    requests.push(request.headers);
    response.end(JSON.stringify({ name: member.name, challenge: "of another run", epoch: 1 }));
  });
  await once(tap.listen(0, "127.0.0.1"), "listening");
  t.after(() => tap.close());
  const fleet = structuredClone(cluster.fleet);
  const member = fleet.node.find(({ cell }) => cell === 1);
  const realPort = `http://${member.address}:${member.admin_port}`;
  Object.assign(member, { address: "127.0.0.1", admin_port: tap.address().port });
  const path = join(cluster.folder, "tapped.toml");
  writeFileSync(path, stringify(fleet));
  assert.deepEqual(await once(cluster.spawn(binary, ["found", "1", "--fleet", path]), "exit"), [0, null]);

  assertNoSecretIn(JSON.stringify(requests), "founding");
  for (const authorization of [requests.at(-1).authorization, `Bearer ${fleet.secrets.node}`]) {
    assert.equal((await fetch(`${realPort}/found`, { method: "POST", headers: { authorization } })).status, 401);
  }
});
