// For the cases of this folder: `duelcast up`, and real Chromium as a phone.
import { execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";
import { parse } from "smol-toml";
import { control, play, until as poll, program, sleep } from "../lab/case.mjs";
import { insist, request, sign } from "../lab/platform.mjs";

export { control as CONTROL, sleep };

/** The platform's address, which works while the phone is offline. */
const PLATFORM = "127.0.0.9";
/** Cheap to mix, so that a busy machine does not matter. */
export const LIGHT = { media: { codec: "h264", fps: 10 }, sizes: ["portrait0", "landscape0"] };

export const happens = async (look, limitMs = 20_000) => Boolean(await poll(look, limitMs, 25));

export async function until(what, look, limitMs = 20_000) {
  const value = await poll(look, limitMs, 25);
  if (!value) throw new Error(`gave up waiting for ${what}`);
  return value;
}

class Lab {
  folder = tmpdir();
  errors = [];

  async start(options) {
    const up = spawn(program, ["up", "--data", join(this.folder, "data"), "--mixer-threads", "1", ...options], {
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
    this.fleet = parse(readFileSync(this.fleetPath, "utf8"));
  }

  call(method, path, body) {
    return insist(this.edges, method, path, { body, token: this.fleet.secrets.platform_keys[0], from: PLATFORM });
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
    spawn(program, ["host", "--fleet", this.fleetPath, id, "--as", host, ...more], { stdio: "ignore" });

  token({ seconds, ...claims }, key = this.fleet.secrets.token_keys[0]) {
    return sign(key, { role: "viewer", room: "room0", jti: randomUUID(), ...claims }, seconds);
  }

  /** Kills the edge that a page last dialled. `duelcast up` starts it again. */
  async killEdgeOf(page, path = "watch") {
    const { hostname } = new URL(page.sockets.findLast((url) => url.includes(`/v1/${path}`)));
    const node = this.fleet.node.find((each) => each.role === "edge" && each.address === hostname);
    const { json } = await request(`http://${node.address}:${node.admin_port}/status`, { from: PLATFORM });
    process.kill(json.pid, "SIGKILL");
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
    return chromium.launch({ executablePath, args, ...more });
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
export function main(story, options = ["--cell-size", "1"]) {
  return play(async () => {
    const lab = new Lab();
    await lab.start(options);
    const verdict = await story(lab);
    if (lab.errors.length) console.log("errors in the page:", lab.errors);
    return verdict;
  });
}
