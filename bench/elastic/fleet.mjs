// A joinable fleet under the checker's load, and newcomers who time their joins.
import fs from "node:fs";
import { now, range, run, sleep, until } from "../../tests/bugs/lab/case.mjs";
import { firewall } from "../../tests/bugs/lab/firewall.mjs";
import { Joinable } from "../../tests/bugs/lab/joinable.mjs";
import { insist, sign } from "../../tests/bugs/lab/platform.mjs";
import { Socket } from "../../tests/bugs/lab/socket.mjs";
import { check } from "../../tests/checker/check.mjs";
import { Play } from "../../tests/checker/play.mjs";
import { dice } from "../../tests/checker/util.mjs";
import { Viewer } from "../../web/client/viewer.js";

const CHAINS = range(Number(process.env.BATTLES ?? 16)).map((n) => ({
  viewers: Math.ceil(20 / (n + 1)),
  votesPerS: Math.ceil(100 / (n + 1)),
  voting: [8, 20],
  plain: true,
}));
const NEWCOMER_GAP_MS = 100;
const SEGMENT = 1;

export class LoadedFleet extends Joinable {
  regions = [];
  settings = {};
  /** Only losses of power and restarts are faults. Nothing else excuses a broken promise. */
  spans = [];
  /** Each has when it began, the `ms` until its first picture, and the `host` of the edge that sent that. */
  joins = [];
  #standing = [];

  /** The platform's name leads to the lasting machines that run. Directions lead on from there. */
  all() {
    return this.machines
      .filter((machine) => machine.lasting && machine.planned && !machine.dark)
      .map(({ address }) => ({ url: `http://${address}:7000` }));
  }

  get urls() {
    return this.all().map(({ url }) => url);
  }

  token(claims) {
    return sign(this.tokenKey, claims);
  }

  placeOfClient(n) {
    return { address: `127.3.${(n >> 7) & 127}.${(n & 127) + 1}` };
  }

  async begin(seed) {
    await run("ip", ["link", "set", "lo", "mtu", "1500"]);
    const hook = (secret) =>
      `[webhook]\nurl = "http://127.4.0.2:9000/final"\nfeeds_url = "http://127.4.0.2:9000/feeds"\nsecret = ${secret}`;
    await this.found(5, (text) => `${text}\n[link_tls]\nfrom_secret = true\n${hook(text.match(/^node = (.*)/m)[1])}`);
    for (const machine of this.machines) machine.planned = true;
    this.seed = seed;
    this.began = now();
    this.play = new Play(this, dice(seed), { chains: CHAINS });
    for (const [n, chain] of CHAINS.entries()) this.play.spawn(sleep(n * 400).then(() => this.play.chain(n, chain)));
    this.play.spawn(this.#sendNewcomers());
    await sleep(10_000);
  }

  /** Meanwhile there are so many battles that any new machine is the home of some. */
  async withManyBattles(action) {
    const call = (method, path, body) => insist(this.urls, method, path, { body, token: this.key });
    const media = { codec: "synthetic", segment_ms: 500, fps: 4, rungs_kbit: [20, 30, 40, 50] };
    for (const _ of range(40)) {
      const { id } = await call("POST", "battle-ids");
      await call("PUT", `battles/${id}`, { hosts: [{ id: "a" }, { id: "b" }], voting_s: 600, media });
      this.#standing.push(id);
    }
    const outcome = await action();
    const standing = this.#standing.splice(0);
    await sleep(2000);
    for (const id of standing) await call("POST", `battles/${id}/end`);
    return outcome;
  }

  async #sendNewcomers() {
    for (let n = 0; !this.play.stopping; await sleep(NEWCOMER_GAP_MS)) {
      const running = [...this.play.live.values()].filter((b) => b.newest?.countdown > 8 && b.newest.phase < 3);
      const battles = [...running.map((b) => b.id), ...this.#standing];
      if (battles.length > 0) this.play.spawn(this.#timeJoin(this.play.dice.pick(battles), n++));
    }
  }

  async #timeJoin(battle, n) {
    const join = { began: now(), ms: Infinity };
    const token = this.token({ role: "spectator", battle, sub: `newcomer${n}` });
    let host;
    const open = (socket) => ({
      got([type]) {
        if (type === SEGMENT) host ??= new URL(socket.url).hostname;
      },
    });
    Socket.owners.set(token, { address: "127.7.0.1", open });
    const viewer = new Viewer(this.play.dice.some(this.urls, 5), token, {
      segment: () => Object.assign(join, { host, ms: Math.min(join.ms, now() - join.began) }),
    });
    await viewer.findEdges(battle).catch(() => {});
    viewer.join(battle, { focus: 0, size: 0 });
    await until(() => join.host, 10_000);
    viewer.close();
    Socket.owners.delete(token);
    this.joins.push(join);
  }

  /** They close no connection. */
  async loseForGood(machines) {
    const addresses = `{ ${machines.map(({ address }) => address)} }`;
    const from = now();
    await firewall([`ip saddr ${addresses} drop`, `ip daddr ${addresses} drop`]);
    this.spans.push({ kind: "power", on: machines.map(({ name }) => name), from, to: now() });
    for (const machine of machines) machine.dark = true;
    await Promise.all(machines.map((machine) => this.stop(machine)));
    return from;
  }

  /** With `whole`, its cells have no majority without it. */
  async restart(machine, { whole }) {
    const from = now();
    // So that no other keeper hears of its stop, and the fleet loses its writer.
    const heal = await firewall([`ip saddr ${machine.address} tcp dport 6990 drop`]);
    await this.stop(machine, "SIGTERM");
    await heal();
    this.start(machine);
    await until(async () => (await fetch(`http://${machine.address}:6991/readyz`).catch(() => {}))?.ok, 30_000, 200);
    this.spans.push({ kind: "term", on: [machine.name], from, to: now(), whole });
  }

  /** Ends the load, and gives the checker's verdict. */
  async judge(name) {
    const { play } = this;
    Object.assign(play, { stopping: true, deadline: now() + 130_000, healed: now() });
    await play.finish();
    play.deadline = now() + 20_000;
    await play.lastLook();
    const posted = ({ id }) =>
      play.rec.posts.some((post) => post.path === "/final" && post.status === 200 && post.body.id === id);
    const battles = play.rec.battles.filter((b) => b.made);
    await until(() => battles.every(posted), 20_000, 500);
    const logs = this.machines.map((machine) => fs.readFileSync(`${this.data(machine)}.log`, "utf8"));
    const broken = [];
    const record = {
      ...play.rec,
      ...{ name, seed: this.seed, start: this.began, end: now(), healed: play.healed, spans: this.spans },
      crashes: logs.flatMap((log) => log.match(/\S+ ended with status .*/g) ?? []),
      ...{ unready: [], settings: this.settings, spills: 0, nodes: this.fileOn(this.machines[0]).node },
    };
    if (!check(record)) broken.push(...check(record, true));
    const lateness = ({ spec, last }) => last.closed_ms - last.created_ms - spec.voting_s * 1000 - 5000;
    return {
      [`${name}_broken`]: broken,
      [`${name}_battles`]: battles.length,
      [`${name}_latest_close_s`]: Math.max(...battles.map(lateness)) / 1000,
    };
  }
}
