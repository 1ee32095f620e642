// Real nodes, each a process with a loopback address of its own, inside private network and process namespaces.
import { spawn, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { fail } from "../bugs/lab/faults.mjs";
import { sign } from "../bugs/lab/platform.mjs";
import { now, range, request, run, sleep, until } from "./util.mjs";

export const PROXY = "127.5.0.1";

// Starts this script again in namespaces of its own, so that no packet can leave and no process can outlive it.
export function isolate() {
  if (process.env.ISOLATED) return;
  const words = [
    "-npf",
    "--mount-proc",
    "--kill-child",
    ...(process.getuid() ? ["--map-root-user"] : []),
    process.execPath,
    "--max-old-space-size=8000",
    ...process.argv.slice(1),
  ];
  process.exit(spawnSync("unshare", words, { stdio: "inherit", env: { ...process.env, ISOLATED: "1" } }).status ?? 2);
}

export class Cluster {
  nodes = [];
  spans = [];
  crashes = [];

  constructor(
    program,
    {
      machines = 6,
      stages = 2,
      tallies = 3,
      size = 5,
      logs = size,
      settings = {},
      proxy,
      webhook = true,
      roundTripMs,
    } = {},
  ) {
    const folder = process.env.KEEP ? path.resolve(process.env.KEEP) : fs.mkdtempSync(`${os.tmpdir()}/record-`);
    fs.rmSync(`${folder}/data`, { recursive: true, force: true });
    fs.mkdirSync(folder, { recursive: true });
    Object.assign(this, {
      program: path.resolve(program),
      folder,
      fleet: `${folder}/fleet.toml`,
      size,
      logs,
      settings,
      proxy,
      webhook,
      machines,
      roundTripMs,
    });
    [this.secret, this.key, this.tokenKey] = range(3).map(() => randomBytes(32).toString("hex"));
    for (const m of range(machines))
      for (const [r, role] of ["edge", "relay", "mixer"].entries())
        this.nodes.push({ name: `${role}${m}`, role, machine: `m${m}`, address: `127.2.${m}.${r + 1}` });
    this.cells = [];
    for (const c of range(stages + tallies)) this.addCell(c < stages ? "stage" : "tally");
    for (const [n, edge] of this.all("edge").entries()) {
      edge.url = proxy ? `http://${PROXY}:8000/${edge.name}` : `http://${edge.address}:7000`;
      if (roundTripMs !== undefined)
        Object.assign(edge, { near: `10.2.0.${n + 1}`, url: `http://10.12.0.${n + 1}:7000` });
    }
  }

  addCell(role) {
    const c = this.cells.length,
      cell = { number: c + 1, role };
    cell.nodes = range(this.size).map((i) => {
      const m = (c * 2 + i) % this.machines;
      return { name: `${role}${c + 1}-${i}`, role, cell: c + 1, machine: `m${m}`, address: `127.2.${m}.${10 + c}` };
    });
    this.cells.push(cell);
    this.nodes.push(...cell.nodes);
    return cell;
  }

  all(role) {
    return this.nodes.filter((node) => node.role === role);
  }
  // For the platform, which is near. Behind a proxy, half of its calls leave the choice of an edge to that.
  get urls() {
    return this.all("edge").flatMap((edge) =>
      edge.near ? `http://${edge.near}:7000` : this.proxy ? [edge.url, `http://${PROXY}:8000`] : edge.url,
    );
  }

  write() {
    const lines = [
      "version = 1",
      "[settings]",
      ...Object.entries(this.settings).map((s) => s.join(" = ")),
      "[secrets]",
      `node = "${this.secret}"`,
      `platform_keys = ["${this.key}"]`,
      `token_keys = [{id = "key1", secret = "${this.tokenKey}"}]`,
    ];
    if (this.webhook)
      lines.push(
        "[webhook]",
        'url = "http://127.4.0.2:9000/final"',
        'feeds_url = "http://127.4.0.2:9000/feeds"',
        `secret = "${this.secret}"`,
      );
    for (const cell of this.cells)
      lines.push(
        "[[cell]]",
        `number = ${cell.number}`,
        `role = "${cell.role}"`,
        `logs = ${this.logs}`,
        `draining = ${!!cell.draining}`,
      );
    for (const node of this.nodes) {
      lines.push(
        "[[node]]",
        `name = "${node.name}"`,
        `role = "${node.role}"`,
        `machine = "${node.machine}"`,
        `address = "${node.address}"`,
        "link_port = 7001",
        "admin_port = 7002",
        `draining = ${!!node.draining}`,
      );
      if (node.cell) lines.push(`cell = ${node.cell}`);
      if (node.url) lines.push("client_port = 7000", `url = "${node.url}"`);
      if (node.near) lines.push(`client_address = "${node.near}"`);
    }
    fs.writeFileSync(`${this.fleet}.new`, `${lines.join("\n")}\n`, { mode: 0o600 });
    fs.renameSync(`${this.fleet}.new`, this.fleet);
  }

  async up() {
    await run("ip", ["link", "set", "lo", "up", "mtu", "1500"]);
    fs.writeFileSync("/proc/sys/net/ipv4/tcp_tw_reuse", "1");
    if (this.roundTripMs !== undefined) await this.#farPath();
    this.write();
    for (const node of this.nodes) {
      fs.rmSync(`${this.folder}/${node.name}.log`, { force: true });
      this.start(node);
    }
    await run(this.program, ["found", "--fleet", this.fleet]);
    for (const node of this.nodes)
      if (!(await until(() => this.ready(node), 20000))) throw new Error(`${node.name} did not become ready`);
    if (this.proxy) await this.#startProxy();
  }

  // Packets to the edges' public addresses go through a TUN device, and come back half a round trip later, with none lost.
  // Adding 10 to one address and taking 10 from the other keeps their checksums.
  async #farPath() {
    const child = spawn(
      "python3",
      [
        "-c",
        `
import collections, fcntl, os, select, struct, time
tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"far", 0x1001))
print(flush=True)
queue = collections.deque()
while True:
    if select.select([tun], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 1)[0]:
        packet = bytearray(os.read(tun, 2000))
        if packet[0] >> 4 == 4 and packet[12] == 10 and packet[17] >= 10:
            packet[13] += 10
            packet[17] -= 10
            queue.append((time.monotonic() + ${this.roundTripMs / 2000}, packet))
    while queue and queue[0][0] <= time.monotonic():
        os.write(tun, queue.popleft()[1])`,
      ],
      { stdio: ["ignore", "pipe", "inherit"] },
    );
    await Promise.race([
      once(child.stdout, "data"),
      once(child, "exit").then(() => Promise.reject(new Error("no TUN device"))),
    ]);
    for (const words of [
      "address add 10.2.0.0/24 dev lo",
      "address add 10.3.0.1/32 dev lo",
      "link set far up txqueuelen 10000",
      "route add 10.12.0.0/24 dev far src 10.3.0.1",
      "route add 10.13.0.0/24 dev far",
    ])
      await run("ip", words.split(" "));
  }

  // A recipe of the manual, with the lines for its first edge repeated for each of these.
  #recipe(kind) {
    const [, recipe] = fs
      .readFileSync("docs/operations.md", "utf8")
      .match(new RegExp(`\`\`\`${kind}\n([^\`]* edges[^\`]*)`));
    const forEach = (lines) =>
      this.all("edge")
        .map(({ name, address }) => lines.replaceAll("10.0.0.1", address).replaceAll("edge0", name))
        .join("");
    return recipe
      .replace(/^backend edge1\n( {2}.*\n)*|^.*(10\.0\.0\.2|edge1).*\n/gm, "")
      .replace(/^backend edge0\n( {2}.*\n)*|^.*(10\.0\.0\.1|edge0).*\n/gm, forEach);
  }

  async #startProxy() {
    const { folder, proxy } = this,
      file = `${folder}/${proxy}.conf`,
      recipe = this.#recipe(proxy);
    if (proxy === "nginx") {
      const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map((kind) => `${kind}_temp_path ${folder}/nginx-tmp;`)
        .join(" ");
      const server = recipe
        .replaceAll("/var/log/nginx", folder)
        .replace("server {", `server { listen ${PROXY}:8000; proxy_bind 127.5.0.2;`);
      fs.writeFileSync(
        file,
        `daemon off; master_process off; user root; pid ${folder}/nginx.pid; events { worker_connections 8000; } http { access_log off; ${temporary}\n${server} }`,
      );
    } else {
      fs.writeFileSync(
        file,
        `global\n  maxconn 4000\n${recipe.replace(/bind .*/, `bind ${PROXY}:8000`).replace("defaults\n", "$&  source 127.5.0.2\n")}`,
      );
    }
    spawn(proxy, proxy === "nginx" ? ["-e", "/dev/null", "-c", file] : ["-db", "-f", file], { stdio: "ignore" });
    if (!(await until(async () => (await request(`${this.urls[0]}/v1/battles`)).status, 5000)))
      throw new Error(`${proxy} did not start`);
  }

  start(node) {
    const log = fs.openSync(`${this.folder}/${node.name}.log`, "a");
    const child = spawn(
      node.program ?? this.program,
      ["node", node.name, "--fleet", this.fleet, "--data", `${this.folder}/data`],
      {
        stdio: ["ignore", log, log],
      },
    );
    fs.closeSync(log);
    Object.assign(node, { child, stopping: false, exited: once(child, "exit") });
    child.on("exit", (code, signal) => {
      if (node.stopping && signal !== "SIGABRT" && signal !== "SIGSEGV") return;
      this.crashes.push({ t: now(), node: node.name, how: signal ?? code });
      console.log(`${node.name} exited by itself: ${signal ?? code}`);
    });
  }

  signal(nodes, signal) {
    for (const node of nodes) node.child.kill(signal);
  }

  async stop(nodes, signal = "SIGKILL") {
    for (const node of nodes) {
      node.stopping = true;
      node.child.kill(signal);
    }
    await Promise.all(nodes.map((node) => node.exited));
  }

  async down() {
    await this.stop(this.nodes.filter((node) => node.child));
    fs.rmSync(
      process.env.KEEP && !process.env.KEEP_DATA
        ? `${this.folder}/data`
        : process.env.KEEP
          ? `${this.folder}/none`
          : this.folder,
      { recursive: true, force: true },
    );
  }

  admin(node, what) {
    return request(`http://${node.address}:7002${what}`, { ms: 500 });
  }
  async ready(node) {
    return (await this.admin(node, "/readyz")).status === 200;
  }
  async metric(nodes, name) {
    const texts = await Promise.all(nodes.map(async (node) => String((await this.admin(node, "/metrics")).data ?? "")));
    return texts
      .flatMap((text) => [...text.matchAll(new RegExp(`^duelcast_${name}\\S* (\\S+)`, "gm"))])
      .reduce((sum, m) => sum + Number(m[1]), 0);
  }
  async busiest(nodes, battle) {
    const loads = await Promise.all(
      nodes.map(async (node) => (await this.admin(node, `/status?battle=${battle}`)).json?.load ?? -1),
    );
    return nodes[loads.indexOf(Math.max(...loads))];
  }
  disk(node) {
    return `${this.folder}/data/${node.name}`;
  }

  // Starts a fault, and gives the function that ends it. A target has a name and an address, and is a node or a client.
  async fail(kind, targets, more = {}) {
    const span = {
      kind,
      on: targets.map((t) => t.name),
      from: now(),
      to: Infinity,
      ...more,
      others: more.others?.map((t) => t.name),
    };
    this.spans.push(span);
    const heal = await this.#fail(kind, targets, more);
    return async () => {
      // The fault ends somewhere between these two.
      span.healing = now();
      await heal();
      span.to = now();
      return span;
    };
  }

  async #fail(kind, targets, more) {
    const reach = (some) => some.flatMap((target) => (target.near ? [target, { address: target.near }] : target));
    const cut = (how) => fail(this, how, reach(targets), { ...more, others: reach(more.others ?? []) });
    if (["pause", "stutter"].includes(kind)) return fail(this, kind, targets);
    if (!["kill", "term", "old", "empty", "power"].includes(kind)) return cut(kind);
    // "kill" and "term" keep the disk, "old" and "empty" do not, and "power" sends no resets.
    const light = kind === "power" && (await cut("dark"));
    await this.stop(targets, kind === "term" ? "SIGTERM" : "SIGKILL");
    return async () => {
      if (light) await light();
      for (const node of targets) {
        if (node.cell && (kind === "empty" || kind === "old"))
          await fs.promises.rm(this.disk(node), { recursive: true, force: true });
        if (node.cell && kind === "old" && node.saved)
          await run("cp", ["-a", `${this.disk(node)}.old`, this.disk(node)]);
        else if (node.cell && kind !== "empty" && kind !== "old") {
          await fs.promises.rm(`${this.disk(node)}.old`, { recursive: true, force: true });
          node.saved = await run("cp", ["-a", this.disk(node), `${this.disk(node)}.old`]);
        }
        this.start(node);
        await sleep(0);
      }
    };
  }

  // A copy of a stopped process's folder is what a crash at that moment would have left.
  async saveDisk(node) {
    node.child.kill("SIGSTOP");
    node.saved = await run("cp", ["-aT", this.disk(node), `${this.disk(node)}.old`]).catch(() => null);
    node.child.kill("SIGCONT");
  }

  token(claims) {
    return sign({ id: "key1", secret: this.tokenKey }, claims);
  }
}
