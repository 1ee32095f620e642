// Shared by the scripts here: a real cluster and real Chromium, in network and PID namespaces of their own.
// Needs `npm ci` in the checkout (for playwright-core), chromium, unshare, ip and nft.
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { createHmac, randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { request } from "node:http";
import { createRequire } from "node:module";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const CONTROL = process.env.CONTROL === "1";
export const PROGRAM = resolve(process.argv[2] ?? "build/duelcast");
/** Cheap to mix, so that a busy machine does not matter. */
export const LIGHT = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0", "landscape0"] };

export async function until(what, look, limitMs = 20_000) {
  for (const end = Date.now() + limitMs; Date.now() < end; await sleep(25)) {
    const value = await look();
    if (value) return value;
  }
  throw new Error(`gave up waiting for ${what}`);
}
export const happens = (look, limitMs) =>
  until("", look, limitMs).then(
    () => true,
    () => false,
  );

class Lab {
  folder = mkdtempSync(join(tmpdir(), "pages-"));
  errors = [];

  async start(options) {
    execFileSync("ip", ["link", "set", "lo", "up"]);
    const up = spawn(PROGRAM, ["up", "--data", join(this.folder, "data"), ...options], {
      stdio: ["ignore", "pipe", "ignore"],
    });
    this.edges = [];
    for await (const line of createInterface(up.stdout)) {
      if (line.startsWith("Edge: ")) this.edges.push(line.slice(6));
      if (line.startsWith("Ready")) break;
    }
    up.stdout.resume();
    if (!this.edges.length) throw new Error("the cluster did not start");
    this.fleetPath = join(this.folder, "data", "fleet.toml");
    this.require = createRequire(join(process.cwd(), "package.json"));
    this.fleet = this.require("smol-toml").parse(readFileSync(this.fleetPath, "utf8"));
  }

  /** The platform's call. It comes from an address of its own, so it works while the phone is offline. */
  async call(method, path, body) {
    let turn = 0;
    const headers = { Authorization: `Bearer ${this.fleet.secrets.platform_keys[0]}` };
    const once = () =>
      new Promise((done) => {
        const url = `${this.edges[turn++ % this.edges.length]}/v1/${path}`;
        const sent = request(
          url,
          { method, headers, localAddress: "127.0.0.9", agent: false, timeout: 4000 },
          async (answer) => {
            let text = "";
            answer.setEncoding("utf8");
            try {
              for await (const part of answer) text += part;
            } catch {
              return done();
            }
            const outdated = [412, 428].includes(answer.statusCode);
            if (outdated) headers["If-Match"] = answer.headers.etag;
            done(answer.statusCode < 500 && !outdated && { status: answer.statusCode, text });
          },
        );
        sent.on("error", () => done()).on("timeout", () => sent.destroy());
        sent.end(body && JSON.stringify(body));
      });
    const { status, text } = await until(`${method} ${path}`, once);
    if (status !== 200) throw new Error(`${method} ${path}: ${text}`);
    return JSON.parse(text);
  }

  /** A host's ID is its name in lower case, and host N has the room "roomN". */
  async create(names, settings = LIGHT, id) {
    id ??= (await this.call("POST", "battle-ids")).id;
    const hosts = names.map((name, number) => ({ id: name.toLowerCase(), name, room: `room${number}` }));
    await this.call("PUT", `battles/${id}`, { hosts, ...settings });
    return id;
  }
  read = (id) => this.call("GET", `battles/${id}`);
  points = async (id) => (await this.read(id)).hosts.map((host) => host.points);
  gift = (id, host, points) => this.call("POST", `battles/${id}/votes`, { id: randomUUID(), host, points });
  feed = (id, host, ...more) =>
    spawn(PROGRAM, ["host", "--fleet", this.fleetPath, id, "--as", host, ...more], { stdio: "ignore" });

  token(claims, { id, secret } = this.fleet.secrets.token_keys[0]) {
    const { seconds = 3600, ...rest } = claims;
    const part = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
    const body = {
      role: "viewer",
      room: "room0",
      jti: randomUUID(),
      exp: Math.floor(Date.now() / 1000) + seconds,
      ...rest,
    };
    const signed = `${part({ alg: "HS256", typ: "JWT", kid: id })}.${part(body)}`;
    return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
  }

  async status(node, query = "") {
    return new Promise((done, fail) => {
      request(
        `http://${node.address}:${node.admin_port}/status${query}`,
        { localAddress: "127.0.0.9", agent: false },
        async (answer) => {
          let text = "";
          for await (const part of answer) text += part;
          done(JSON.parse(text));
        },
      )
        .on("error", fail)
        .end();
    });
  }

  /** Kills the edge that a page last dialled. `duelcast up` starts it again. */
  async killEdgeOf(page, path = "watch") {
    const { hostname } = new URL(page.sockets.findLast((url) => url.includes(`/v1/${path}`)));
    const node = this.fleet.node.find((each) => each.role === "edge" && each.address === hostname);
    process.kill((await this.status(node)).pid, "SIGKILL");
  }

  /** Drops every packet between the browser and the edges. `duelcast host` goes on, as it has another address. */
  offline(on) {
    const edges = this.edges.map((edge) => new URL(edge).hostname).join(",");
    if (!on) return void execFileSync("nft", ["delete table ip phone"]);
    // With "reset" its sockets die too, as when a phone loses its Wi-Fi.
    const [out, back] =
      on === "reset" ? ["meta l4proto tcp reject with tcp reset", "tcp flags & rst == 0 drop"] : ["drop", "drop"];
    execFileSync("nft", [
      `table ip phone { chain input { type filter hook input priority 0;
      ip saddr 127.0.0.1 ip daddr { ${edges} } ${out}; ip daddr 127.0.0.1 ip saddr { ${edges} } ${back}; }; }`,
    ]);
  }

  /** A SOCKS proxy that gives the browser a round trip of `ms`, and nothing else. From another address it stays online. */
  async slowPath(ms, localAddress) {
    const pass = (from, to) => {
      from.on("data", (bytes) => setTimeout(() => to.write(bytes), ms / 2));
      from.on("close", () => setTimeout(() => to.destroy(), ms / 2 + 5)).on("error", () => {});
    };
    const server = createServer({ noDelay: true }, (client) => {
      client
        .on("error", () => {})
        .once("data", () => {
          client.write(Buffer.of(5, 0));
          client.once("data", (ask) => {
            const host = ask[3] === 1 ? ask.subarray(4, 8).join(".") : ask.toString("latin1", 5, 5 + ask[4]);
            if (!host.startsWith("127.")) return client.destroy();
            const edge = connect({ host, port: ask.readUInt16BE(ask.length - 2), noDelay: true, localAddress }, () =>
              setTimeout(() => client.write(Buffer.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0)), ms),
            );
            pass(client, edge);
            pass(edge, client);
          });
        });
    });
    await new Promise((done) => server.listen(0, "127.0.0.1", done));
    return [`--proxy-server=socks5://127.0.0.1:${server.address().port}`, "--proxy-bypass-list=<-loopback>"];
  }

  browser(flags = [], more = {}) {
    const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
    const args = ["--disable-gpu", "--use-fake-device-for-media-stream", ...flags];
    return this.require("playwright-core").chromium.launch({ executablePath, args, ...more });
  }

  /** Opens /player/ or /host/ on a phone. `page.said` lists every text that the page has shown, with the time. */
  async open(browser, path, battle, token, prepare) {
    const phone = { viewport: { width: 390, height: 844 }, hasTouch: true, isMobile: true };
    const page = await browser.newPage({ ...phone, permissions: ["camera", "microphone"] });
    page.setDefaultTimeout(15_000);
    page.sockets = [];
    page.on("websocket", (socket) => page.sockets.push(socket.url()));
    page.on("pageerror", (error) => this.errors.push(String(error)));
    await page.addInitScript(() => {
      window.said = [];
      const last = {};
      new MutationObserver(() => {
        for (const id of ["status", "notice", "trouble"]) {
          const text = document.getElementById(id)?.textContent ?? "";
          if (text !== (last[id] ?? "")) window.said.push({ at: Math.round(performance.now()), id, text });
          last[id] = text;
        }
      }).observe(document, { childList: true, subtree: true });
    });
    await prepare?.(page);
    page.words = () =>
      page.evaluate(() =>
        Object.fromEntries(["status", "notice", "trouble"].map((id) => [id, document.getElementById(id)?.textContent])),
      );
    page.said = (id) => page.evaluate((wanted) => window.said.filter((each) => each.id === wanted), id);
    page.says = (text, ms) =>
      until(
        `the page to say ${text}`,
        async () =>
          Object.values(await page.words())
            .join("|")
            .match(text),
        ms,
      );
    page.address = (id, to) => page.evaluate((hash) => location.assign(hash), `#battle=${id}&token=${to}`);
    page.vote = (seat) => page.tap(`#votes button[data-seat="${seat}"]`);
    page.time = () => page.evaluate(() => document.getElementById("picture").currentTime);
    page.moves = async () => {
      const before = await page.time();
      await sleep(1200);
      return (await page.time()) > before + 0.5;
    };
    await page.goto(`${this.site ?? this.edges[0]}/${path}/#battle=${battle}&token=${token}`);
    return page;
  }
}

/** Runs `story`, which gives [whether the promise held, what it saw]. */
export async function main(story, options = ["--cell-size", "1"]) {
  if (process.pid !== 1) {
    const own = [
      "--map-root-user",
      "--net",
      "--pid",
      "--kill-child",
      "--mount-proc",
      process.execPath,
      ...process.argv.slice(1),
    ];
    process.exit(spawnSync("unshare", own, { stdio: "inherit" }).status ?? 2);
  }
  const lab = new Lab();
  let code = 2;
  const limit = sleep(Number(process.env.LIMIT_S ?? 175) * 1000).then(() => Promise.reject(new Error("out of time")));
  try {
    const [held, saw] = await Promise.race([lab.start(options).then(() => story(lab)), limit]);
    if (lab.errors.length) console.log("errors in the page:", lab.errors);
    console.log(`${held ? "HELD" : "BUG"}: ${saw}`);
    code = held ? 0 : 1;
  } catch (error) {
    console.log(error.stack, `\nCOULD NOT RUN: ${error.message.split("\n")[0]}`);
  }
  try {
    rmSync(lab.folder, { recursive: true, force: true, maxRetries: 5 });
  } catch {}
  process.exit(code);
}
