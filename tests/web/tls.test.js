// The edges' TLS against three other implementations: Chromium's BoringSSL, OpenSSL and GnuTLS.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { connect } from "node:tls";
import { Cluster, until } from "../support/cluster.js";
import { makeBig, openPhone, recordFrames } from "./browser.js";

const cluster = new Cluster();
const [cert, key] = ["edge.crt", "edge.key"].map((name) => join(cluster.folder, name));
const file = readFileSync(new URL("../../web/client/viewer.js", import.meta.url), "utf8");
const request = "GET /player/client/viewer.js HTTP/1.1\r\nHost: edge\r\n\r\n";
let battle;
/** Each as ADDRESS:PORT. */
let doors;

/** Makes one request, and gives the ticket that came with it. */
async function visit(door, options = {}) {
  const [host, port] = door.split(":");
  const socket = connect({ host, port, ca: readFileSync(cert), ...options });
  let session;
  socket.on("session", (given) => {
    session = given;
  });
  socket.write(request);
  await once(socket, "data");
  const resumed = socket.isSessionReused();
  socket.destroy();
  return { session, resumed };
}

/** Has a command-line client fetch the file, and again after each of its own commands. Gives all that it printed. */
async function fetchWith(program, options, commands) {
  const child = spawn(program, options);
  const exited = once(child, "close");
  const printed = { stdout: "", stderr: "" };
  for (const stream of Object.keys(printed))
    child[stream].setEncoding("utf8").on("data", (text) => {
      printed[stream] += text;
    });
  try {
    for (const [done, command] of ["", ...commands].entries()) {
      child.stdin.write(command);
      // OpenSSL's drops whatever it reads together with a command.
      await until("the command", () => program !== "openssl" || printed.stderr.split("KEYUPDATE").length > done);
      child.stdin.write(request);
      await until(`${program} ${options}`, () => printed.stdout.split(file).length > done + 1);
    }
  } finally {
    child.stdin.end();
  }
  assert.deepEqual(await exited, [0, null], printed.stderr);
  return printed.stdout + printed.stderr;
}

before(async () => {
  await cluster.start();
  battle = await cluster.create(["Amber", "Blue"], { media: { codec: "h264", fps: 10 } });
  const edges = cluster.fleet.node.filter(({ role }) => role === "edge");
  const subject = `-subj /CN=edge -addext subjectAltName=${edges.map(({ address }) => `IP:${address}`)}`;
  const make = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes ${subject}`;
  execFileSync("openssl", [...make.split(" "), "-out", cert, "-keyout", key], { stdio: "ignore" });
  cluster.fleet.client_tls = { cert, key };
  cluster.save();
  for (const node of cluster.fleet.node.filter(({ role }) => role === "edge" || role === "ingest"))
    process.kill(JSON.parse(await cluster.admin(node, "status")).pid, "SIGKILL");
  for (const node of cluster.fleet.node) await until("restarts", () => cluster.admin(node, "status").catch(() => {}));
  doors = edges.map((edge) => `${edge.address}:${edge.client_port}`);
  for (const door of doors) await until("TLS", () => visit(door).catch(() => {}));
});

after(() => cluster.stop());

test("a ticket is good at another edge, also after an edit of the fleet file", async () => {
  const first = await visit(doors[0]);
  const second = await visit(doors[1], first);
  await cluster.edit((fleet) => fleet.secrets.platform_keys.push(randomUUID()));
  const third = await visit(doors[0], second);
  assert.deepEqual([first.resumed, second.resumed, third.resumed], [false, true, true]);
});

test("a ticket of TLS 1.2, which holds its session's keys, is good only at its own edge", async () => {
  const old = { maxVersion: "TLSv1.2" };
  const { session } = await visit(doors[0], old);
  assert.equal((await visit(doors[0], { ...old, session })).resumed, true);
  assert.equal((await visit(doors[1], { ...old, session })).resumed, false);
});

test("OpenSSL updates its keys, and has the edge update its own", async () => {
  const suites = ["AES_128_GCM_SHA256", "AES_256_GCM_SHA384", "CHACHA20_POLY1305_SHA256"];
  for (const choice of [...suites.map((suite) => ["-ciphersuites", `TLS_${suite}`]), ["-maxfraglen", "512"]]) {
    const log = join(cluster.folder, "messages");
    const options = ["s_client", "-connect", doors[0], "-msg", "-msgfile", log, ...choice];
    await fetchWith("openssl", [...options, "-record_padding", "256"], ["k\n", "K\n", "K\n"]);
    assert.equal(readFileSync(log, "utf8").match(/^<<< .*KeyUpdate/gm).length, 2);
  }
});

test("GnuTLS updates its keys and resumes", async () => {
  for (const cipher of ["AES-128-GCM", "AES-256-GCM", "CHACHA20-POLY1305"]) {
    const priority = `--priority=NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+${cipher}`;
    const options = ["--inline-commands", `--x509cafile=${cert}`, priority, doors[0]];
    const printed = await fetchWith("gnutls-cli", options, ["^rekey^\n", "^rekey1^\n", "^resume^\n", "^rekey^\n"]);
    assert.equal(printed.match(/Rekey was completed/g).length, 3);
    assert.match(printed, /This is a resumed session/);
  }
});

test("Chromium plays and switches", async (context) => {
  for (const number of [0, 1]) cluster.feed(battle, number, "--ca", cert);
  const { browser, page } = await openPhone("--ignore-certificate-errors");
  context.after(() => browser.close());
  const token = cluster.token({ role: "viewer", battle });
  const loaded = await page.goto(`https://${doors[0]}/player/#battle=${battle}&token=${token}`);
  assert.equal((await loaded.securityDetails()).protocol, "TLS 1.3");
  await page.evaluate(recordFrames);
  await page.waitForFunction(() => window.frames_shown.length > 10);
  for (const seat of [1, 0]) await makeBig(page, seat);
});
