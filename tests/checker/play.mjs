// The load: chains of battles, each with a platform, hosts and viewers. Everything sent and received goes into `rec`.
// Viewers and hosts are the checkout's own JavaScript client, over a socket that records each message.
import { createHash, createHmac } from "node:crypto";
import http from "node:http";
import { pathToFileURL } from "node:url";
import { crc32 } from "node:zlib";
import { Match } from "./matches.mjs";
import {
  cat,
  list,
  newId,
  now,
  pair,
  Reader,
  range,
  request,
  Socket,
  sized,
  sleep,
  thingOf,
  u32,
  until,
  VERDICTS,
  varint,
} from "./util.mjs";

globalThis.WebSocket = Socket;
const client = (name) => import(pathToFileURL(`${process.cwd()}/web/client/${name}.js`));
const [{ Viewer }, { Feed }, { Edges }] = await Promise.all(["viewer", "feed", "edges"].map(client));
// After a 412 the platform insists, with the tag that it has brought.
const lasting = (reply) => reply.status > 0 && ![412, 429].includes(reply.status) && reply.status < 500;
const open = (verdict) => verdict === "retry" || verdict === "rate_limited";
// Such a battle takes only gifts from the platform.
const limited = (b) => b.spec.free_votes_per_viewer !== undefined;
const hostFrame = (battle, host, number) => {
  const body = cat([host], u32(number), sized(cat(Buffer.from(battle, "hex"), u32(number))));
  return cat(body, u32(crc32(body)));
};
const focusName = (f) =>
  f === 0 ? "grid" : f < 7 ? `seat${f - 1}` : f === 37 ? "leader" : f === 38 ? "bridge" : `pair${pair(f).join("-")}`;
export const layoutName = (l) => `${focusName(l >> 8)}.${l & 4 ? "landscape" : "portrait"}${l & 3}`;

export class Play {
  rec = {
    battles: [],
    votes: [],
    calls: [],
    views: [],
    segments: [],
    viewers: [],
    fetches: [],
    feeds: [],
    posts: [],
    lists: [],
    pauses: [],
    bulkWaits: [],
    notes: [],
  };
  live = new Map(); // by ID
  tasks = [];
  #known = new Map();
  #votes = new Map();
  #bulk = [];

  constructor(cluster, dice, options) {
    Object.assign(this, { cluster, dice, o: options, stopping: false, deadline: Infinity });
    let last = now();
    setInterval(() => {
      if (now() - last > 120) this.rec.pauses.push([last, now()]);
      last = now();
    }, 20);
    http
      .createServer((call, reply) => {
        const parts = [];
        call
          .on("data", (part) => parts.push(part))
          .on("end", () => {
            const body = Buffer.concat(parts),
              stamp = call.headers["duelcast-timestamp"],
              status = dice.chance(0.1) ? 500 : 200;
            const signed =
              call.headers["duelcast-signature"] ===
              `v1=${createHmac("sha256", cluster.secret).update(`${stamp}.`).update(body).digest("hex")}`;
            this.rec.posts.push({
              t: now(),
              path: call.url,
              status,
              signed,
              stamp: Number(stamp),
              agent: call.headers["user-agent"],
              body: JSON.parse(body),
            });
            reply.writeHead(status).end();
          });
      })
      .listen(9000, "127.4.0.2");
  }

  get far() {
    return this.cluster.roundTripMs !== undefined;
  }
  // The platform gives a client the edges of its own region, while that has power.
  publicUrls(region) {
    const dead = this.cluster.spans.some((span) => span.region === region && span.kind === "power" && span.to > now());
    return this.cluster
      .all("edge")
      .filter((edge) => dead || edge.region === region)
      .map((edge) => edge.url);
  }
  get over() {
    return now() > this.deadline;
  }
  spawn(task) {
    this.tasks.push(
      task.catch((error) => {
        this.rec.notes.push(`harness: ${error.stack}`);
        console.log(error);
      }),
    );
  }

  // One attempt, on any edge. A call that could undo another has the last tag, and is often given up early.
  async once(b, method, path, body, token = this.cluster.key) {
    const thing = thingOf({ method, path, body }),
      tag = thing && b.tag,
      ms = thing ? this.dice.pick([4000, 200]) : 4000;
    const url = this.dice.pick(this.cluster.urls),
      t0 = now(),
      reply = await request(`${url}/v1/${path}`, { method, body, token, tag, ms });
    const call = {
      b: b?.n,
      t0,
      t1: now(),
      url,
      method,
      path,
      body,
      tag,
      etag: reply.headers?.etag,
      status: reply.status,
      error: reply.json?.error,
      platform: token === this.cluster.key,
    };
    if (reply.status >= 400) call.message = reply.json?.message;
    if (reply.json?.hosts) {
      call.view = this.rec.views.push(reply.json) - 1;
      if (b && call.platform && !(b.view?.version > reply.json.version)) b.view = reply.json;
    }
    if (call.etag) b.tag = call.etag;
    for (const known of b?.view?.hosts ?? []) b.names[known.number] = known.id;
    this.rec.calls.push(call);
    return { ...reply, call };
  }

  async insist(b, method, path, body, token) {
    for (;;) {
      const reply = await this.once(b, method, path, body, token);
      if (lasting(reply) || this.over) return reply;
      await sleep(100);
    }
  }

  // A vote is {b, id, sends: [[t, host, gift, way]], answers: [[t, verdict, host, points, when that attempt was sent, its host, its gift]]}.
  vote(b, id = newId()) {
    const vote = { b: b.n, id, sends: [], answers: [] };
    this.rec.votes.push(vote);
    if (!this.#votes.has(id)) this.#votes.set(id, vote);
    b.votes.push(vote);
    return vote;
  }

  // A gift and a free vote with one ID are two votes.
  otherKind(b, vote) {
    vote.twin ??= Object.assign(this.vote(b, vote.id), { twin: vote });
    return vote.twin;
  }

  tokenOf(b, sub) {
    return this.cluster.token({ role: "viewer", battle: b.id, sub });
  }

  // A new free vote over HTTP. `who` has a `sub`, and perhaps a `visit`.
  voteAs(b, who) {
    return this.httpVote(b, Object.assign(this.vote(b), who), this.dice.int(0, b.view.hosts.length - 1), 0);
  }

  async httpVote(b, vote, host, gift) {
    const token = vote.sub && this.tokenOf(b, vote.sub);
    for (; !this.over; await sleep(150)) {
      const t = now(),
        id = this.dice.chance(0.3)
          ? vote.id.toUpperCase().replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-")
          : vote.id;
      vote.sends.push([t, host, gift, "http"]);
      const reply = await this.once(
        b,
        "POST",
        `battles/${b.id}/votes${vote.sub ? `?visit=${vote.visit ?? "that-never-signs-off"}` : ""}`,
        { id, host: b.names[host], ...(gift ? { points: gift } : {}) },
        token,
      );
      if (!lasting(reply)) continue;
      const { verdict, error, host: name, points } = reply.json ?? {};
      return void vote.answers.push([
        now(),
        verdict ?? error,
        name == null ? 255 : b.names.indexOf(name),
        points,
        t,
        host,
        gift,
      ]);
    }
  }

  // Items are [battle, vote, host, gift]. Each is sent until it has a lasting answer, and an edge that is silent for 2.5 s is left.
  async bulk(items) {
    for (; items.length && !this.over; await sleep(100)) {
      const slot = this.dice.int(0, 3),
        line = (this.#bulk[slot] ??= this.#bulkLine(slot));
      if (!(await line.opened)) continue;
      const t = now(),
        number = line.next++,
        groups = [];
      for (const item of items) {
        if (groups.at(-1)?.[0][0] !== item[0]) groups.push([]);
        groups.at(-1).push(item);
        item[1].sends.push([t, item[2], item[3], "bulk"]);
      }
      if (!line.waiting.size) line.heard = t;
      const answered = new Promise((done) => (line.closed ? done(null) : line.waiting.set(number, done)));
      line.socket.send(
        cat(
          [48],
          u32(number),
          list(
            groups.map((g) =>
              cat(
                Buffer.from(g[0][0].id, "hex"),
                varint(g.length),
                Buffer.from(g.map((i) => i[1].id).join(""), "hex"),
                varint(g.length),
                g.map((i) => i[2]),
                varint(g.length),
                g.flatMap((i) => u32(i[3])),
              ),
            ),
          ),
        ),
      );
      const r = await answered;
      if (!r) continue;
      const answers = r.list(() => [VERDICTS[r.u8()], r.u8()]),
        other = new Map(r.list(() => [r.varint(), r.u32()]));
      if (answers.length !== items.length) this.rec.notes.push(`${answers.length} answers to ${items.length} votes`);
      items.forEach(
        ([, vote, host, gift], i) =>
          open(answers[i][0]) || vote.answers.push([now(), ...answers[i], other.get(i) ?? (gift || 1), t, host, gift]),
      );
      items = items.filter((_, i) => open(answers[i][0]));
      if (!items.length) return;
      if (this.#bulk[slot] === line) this.#bulk[slot] = null;
      line.retired = true;
    }
  }

  #bulkLine(slot) {
    const url = this.dice.pick(this.cluster.urls),
      socket = new Socket(`${url}/v1/votes?token=${this.cluster.key}`);
    const line = { socket, next: 1, waiting: new Map(), heard: now() };
    line.opened = new Promise((done) => {
      const timer = setInterval(() => {
        const silent = now() - line.heard;
        if (line.waiting.size && silent > 2500) this.rec.bulkWaits.push([line.heard, now(), url]);
        if (socket.readyState === 0 ? silent > 700 : line.waiting.size ? silent > 2500 : line.retired) socket.close();
      }, 200);
      socket.onopen = () => done(true);
      socket.onclose = () => {
        clearInterval(timer);
        line.closed = true;
        if (this.#bulk[slot] === line) this.#bulk[slot] = null;
        for (const give of line.waiting.values()) give(null);
        done(false);
      };
    });
    socket.onmessage = ({ data }) => {
      const r = new Reader(Buffer.from(data));
      if (line.waiting.size) this.rec.bulkWaits.push([line.heard, now(), url]);
      line.heard = now();
      if (r.u8() !== 49) return;
      const number = r.u32();
      line.waiting.get(number)?.(r);
      line.waiting.delete(number);
    };
    return line;
  }

  // Gives the number of these bytes among the distinct segments, and reads them if they are new.
  segment(b, data) {
    const key = `${b.n}/${createHash("md5").update(data).digest("base64")}`;
    if (this.#known.has(key)) return this.#known.get(key);
    const r = new Reader(data, 1),
      s = {
        b: b.n,
        first: now(),
        size: data.length,
        layout: r.layout(),
        index: r.varint(),
        phase: r.u8(),
        flags: r.u8(),
        cut: r.varint(),
        countdown: r.varint(),
        version: r.varint(),
        seating: [...r.take(6)],
        counts: r.list(() => r.varint()),
        flaws: [],
      };
    const sum = crc32(data.subarray(3, r.at)),
      video = r.list(() => [r.u8(), r.bytes()]).find(([kind]) => kind === 0)[1],
      v = new Reader(video);
    if (!(b.newest?.index > s.index)) b.newest = s;
    this.#known.set(key, this.rec.segments.length);
    if (this.o.h264) return this.rec.segments.push(s) - 1;
    const frames = v.list(() => {
      const start = v.at,
        layout = v.layout(),
        tiles = v.list(() => [v.u8(), v.u8(), v.u8(), v.u32(), v.u32(), v.varint()]),
        payload = v.bytes();
      if (crc32(video.subarray(start, v.at)) !== v.u32()) s.flaws.push("a frame's checksum");
      if (layout !== s.layout) s.flaws.push("a frame of another layout");
      if (layout >> 8 === 38 && payload.readUInt32LE(0) !== sum) s.flaws.push("a bridge's sum");
      for (const [, host, state, number, checksum] of tiles)
        if (state < 2 && b.frames.get(`${host}/${number}`) !== checksum)
          s.flaws.push(`host ${host} never sent frame ${number}`);
      return tiles;
    });
    s.frames = frames.length;
    s.tiles = frames[0].map(([seat, host, state, number, , points]) => [seat, host, state, number, points]);
    if (
      frames.some(
        (tiles) =>
          String(tiles.map((t) => [t[0], t[1], t[2], t[5]])) !== String(s.tiles.map((t) => [t[0], t[1], t[2], t[4]])),
      )
    )
      s.flaws.push("frames differ in their tiles");
    return this.rec.segments.push(s) - 1;
  }

  async host(b, number) {
    if (this.o.h264) return;
    const log = { b: b.n, host: number, from: now(), answers: [] },
      token = this.cluster.token({ role: "host", battle: b.id, sub: b.names[number] });
    const { region, address } = this.cluster.placeOfClient(b.n + number);
    Socket.owners.set(token, { address: this.far ? undefined : region ? address : "127.6.0.1" });
    this.rec.feeds.push(log);
    const first = b.feeds.push(log) * 1000000,
      { segment_ms, fps } = b.spec.media,
      count = Math.round((segment_ms * fps) / 1000);
    const told = await this.insist(b, "GET", `battles/${b.id}/edges`, undefined, token),
      edges = new Edges([...((!region && told.json?.edges) || []), ...this.publicUrls(region)], token);
    const feed = new Feed(edges, {
      started: () => {},
      answered: ({ number, code }) => log.answers.push([now(), number, code]),
      stopped: (code) => (log.stopped = [now(), code]),
    });
    feed.start(b.id);
    for (
      let n = 0, start = now();
      !log.stopped && !log.quit && !this.over;
      await sleep(start + ++n * segment_ms - now())
    ) {
      const frames = range(count).map((k) => hostFrame(b.id, number, first + n * 100 + k));
      frames.forEach((frame, k) =>
        b.frames.set(`${number}/${first + n * 100 + k}`, frame.readUInt32LE(frame.length - 4)),
      );
      feed.send(list([cat([0], sized(list(frames)))]));
    }
    log.to = now();
    feed.close();
  }

  // The messages of one viewer's socket, as [t, name, ...fields].
  #tap(log, socket) {
    const conn = { url: socket.url, from: now(), events: [] },
      tags = new Map(),
      joins = new Map(),
      note = (...event) => conn.events.push([now(), ...event]);
    let watched;
    log.conns.push(conn);
    return {
      closed: (byPeer) => Object.assign(conn, { to: now(), byPeer }),
      sent: (data) => {
        const r = new Reader(data),
          type = r.u8();
        if (type === 16) {
          const request = r.u16(),
            b = this.live.get(r.id());
          joins.set(request, b);
          note("join", request, b.n, r.layout(), r.u8() ? r.varint() : null);
        }
        if (type === 17) note("switch", r.u16(), r.layout());
        if (type === 19) note("leave");
        for (let n = type === 18 ? 1 : type === 25 ? r.varint() : 0; n > 0; n--) {
          const tag = r.u16(),
            [, id] = [r.id(), r.id()],
            vote = this.#votes.get(id),
            host = r.u8();
          vote.sends.push([now(), host, 0, "socket"]);
          if (tags.get(tag)?.[0] !== vote) tags.set(tag, [vote, now(), host]);
        }
      },
      got: (data, size) => {
        const r = new Reader(data),
          type = r.u8();
        log.bytes.push([now(), size]);
        if (type === 1) note("segment", this.segment(watched, data));
        if (type === 2) note("hold");
        if (type === 3) note("goodbye", r.u8(), String(r.bytes()));
        if (type === 4) note("terms", r.u16(), r.u16());
        if (type === 20) {
          const request = r.u16();
          watched = joins.get(request);
          note("joined", request, r.layout());
        }
        if (type === 21) note("refused", r.u16(), r.u8());
        if (type === 22) note("switched", r.u16(), r.u8());
        if (type === 24) note("ended", r.u8(), r.u8() ? r.id() : null);
        if (type === 23)
          r.list(() => {
            const [vote, t, host] = tags.get(r.u16()),
              verdict = VERDICTS[r.u8()],
              named = r.u8();
            if (!open(verdict)) vote.answers.push([now(), verdict, named, undefined, t, host, 0]);
          });
      },
    };
  }

  async viewer(chain) {
    const { dice, rec } = this,
      n = rec.viewers.length,
      { region, address } = this.cluster.placeOfClient(n);
    const log = { name: `v${n}`, address, region, chain: chain.n, conns: [], runs: [], taps: [], bytes: [] };
    rec.viewers.push(log);
    const token = this.cluster.token({ role: "viewer", room: `${chain.room}-${dice.int(0, 1)}`, sub: log.name });
    Socket.owners.set(token, { address: this.far ? undefined : address, open: (socket) => this.#tap(log, socket) });
    let run,
      b,
      waiting = 0,
      again;
    const anySize = () => (this.o.h264 ? 0 : dice.int(0, 7)),
      size = anySize(),
      auto = dice.chance(0.3) ? 128 : 0,
      behindMs = this.o.behindMs ? dice.pick([0, this.o.behindMs / 2, this.o.behindMs, this.o.behindMs]) : 0;
    let countdowns;
    // The time left on a screen that is so far behind.
    const shownMs = () => {
      countdowns.push([now(), viewer.countdown.leftMs]);
      const then = now() - behindMs,
        [t, leftMs] = countdowns.findLast(([at]) => at <= then) ?? [then, 0];
      return leftMs - (then - t);
    };
    const join = (battle) => {
      b = battle;
      countdowns = [];
      log.runs.push((run = { b: b.n, t: now(), segments: [] }));
      viewer.join(b.id, { focus: dice.pick([0, 1, 255, 37]), size: size + auto });
    };
    const viewer = new Viewer(dice.some(this.publicUrls(region), 99), token, {
      segment: (s) => run.segments.push([now(), this.segment(b, Buffer.from(s.video.buffer))]),
      ended: (code, next) => {
        run.end = [now(), code, next];
        again = {
          at: code === "unknown_battle" ? now() + 300 : 0,
          b: this.live.get(next) ?? (code === "unknown_battle" && !b.abandoned ? b : null),
        };
      },
    });
    if (!this.o.spread) await Promise.race([viewer.findEdges(chain.current.id).catch(() => {}), sleep(10000)]);
    join(chain.current);
    const banned = () => run.end?.[1] === "forbidden";
    const keen = dice.pick([0.02, 0.1, 0.3]),
      leaves = dice.chance(0.2) ? now() + dice.int(5000, 60000) : Infinity;
    for (; !this.over && now() < leaves && !banned(); await sleep(dice.int(100, 300))) {
      if (again) {
        const target = again.b ?? (chain.current !== b ? chain.current : null);
        if (!target && chain.done) break;
        if (target && now() >= again.at) {
          again = null;
          join(target);
        }
        continue;
      }
      if (!run.segments.length) continue;
      const left = shownMs(),
        last = rec.segments[run.segments.at(-1)[1]];
      if (dice.chance(last.phase === 2 ? 0.15 : 0.04)) {
        const focus = dice.pick([0, 37, 1, 2, dice.int(1, 6), dice.int(7, 36), dice.int(0, 38)]),
          s = dice.chance(0.7) ? size : anySize();
        const tap = { t: now(), b: b.n, layout: focus * 256 + s + auto };
        log.taps.push(tap);
        viewer.switchTo({ focus, size: s + auto }).then((code) => Object.assign(tap, { code, at: now() }));
      }
      if (left > 0 && !(last.flags & 64) && dice.chance(left < 4000 ? Math.min(1, keen * 5) : keen)) {
        const vote = Object.assign(this.vote(b), {
          viewer: log.name,
          sub: log.name,
          tapped: now(),
          left: Math.round(left),
          host: dice.int(0, last.counts.length - 1),
        });
        waiting++;
        viewer.vote(b.id, vote.host, vote.id).then(() => waiting--);
      }
    }
    if (run && !run.end) run.left = now();
    viewer.leave();
    await until(() => !waiting || this.over, 200000);
    log.to = now();
    viewer.close();
    if ((leaves < Infinity || banned()) && !chain.done && !this.over) this.spawn(this.viewer(chain));
  }

  async mint(after) {
    const { regions } = this.cluster,
      body = after && this.dice.chance(0.7) ? { after: after.id } : {};
    let region, reply;
    // A region that does not answer is passed over.
    do {
      region = regions.length ? this.dice.pick(regions) : undefined;
      reply = await this.once(null, "POST", "battle-ids", { ...body, region });
    } while (!lasting(reply) && !this.over && !(await sleep(100)));
    const id = reply.json?.id;
    if (!id) return null;
    const b = { n: this.rec.battles.length, id, votes: [], sales: [], feeds: [], frames: new Map() };
    this.rec.battles.push((b.log = { id, region, ops: [], giftReads: [], ledgers: [] }));
    this.live.set(id, b);
    return b;
  }

  async chain(n, { viewers, votesPerS, voting = [6, 20], plain = false }) {
    const { dice } = this,
      chain = { n, room: `room${n}`, banned: [] };
    for (let b = await this.mint(), first = true; b && !this.over; first = false) {
      b.names = range(dice.int(2, 6)).map((i) => `h${i}`);
      const segment_ms = this.o.segmentMs ?? (plain ? 250 : dice.pick([250, 250, 250, 500, 1000]));
      b.spec = {
        hosts: b.names.map((id, i) => ({ id, room: `${chain.room}-${i}` })),
        voting_s: dice.int(...voting),
        result_s: dice.pick([0, 1, 3, 5]),
        reference: `ref${b.n}`,
        media: { codec: "synthetic", segment_ms, fps: 8, rungs_kbit: this.o.rungs ?? [100, 150, 300, 400] },
      };
      if (this.o.h264) b.spec.media.codec = "h264";
      if (this.o.matches) b.match = new Match(this, b, chain, this.operate.bind(this, b));
      Object.assign(b.log, { spec: b.spec, chain: n, names: b.names, asked: now() });
      const made = await this.insist(b, "PUT", `battles/${b.id}`, b.spec);
      if (made.status !== 200) {
        b.abandoned = true;
        break;
      }
      b.log.made = now();
      chain.current = b;
      for (const i of range(b.names.length)) this.spawn(this.host(b, i));
      if (first) for (const _ of range(viewers)) this.spawn(sleep(dice.int(0, 2500)).then(() => this.viewer(chain)));
      this.spawn(this.sendVotes(b, votesPerS));
      this.spawn(this.read(b, chain));
      if (b.match) this.spawn(b.match.run());
      const next = await this.direct(b, chain, plain);
      this.spawn(this.audit(b));
      b = next ?? (this.stopping ? null : await this.mint(b));
    }
    chain.done = true;
  }

  async operate(b, what, method, path, body) {
    const op = { what, t0: now(), path, body },
      reply = await this.insist(b, method, `battles/${b.id}${path}`, body);
    b.log.ops.push(
      Object.assign(op, { t1: now(), status: reply.status, error: reply.json?.error, view: reply.call.view }),
    );
    return reply;
  }

  // The platform's calls about one battle, one at a time, until it has ended.
  async direct(b, chain, plain) {
    const { dice } = this,
      call = this.operate.bind(this, b);
    const how = plain ? "timed" : dice.pick(["timed", "timed", "timed", "timed", "close", "end", "take-down"]);
    let at = how === "timed" ? Infinity : now() + dice.int(0, b.spec.voting_s * 1000 + 6000),
      next = !this.stopping && dice.chance(0.8) ? await this.mint(b) : null;
    if (next && how !== "end") await call("next", "PUT", "/next", { next: next.id });
    for (; b.view.phase !== "ended" && !this.over; await sleep(dice.int(100, 500))) {
      if (now() > at) {
        at = Infinity;
        const forfeit = how === "close" && b.match && dice.chance(0.7) ? { forfeit: dice.pick(b.names) } : undefined;
        await call(how, "POST", `/${how}`, how === "end" && next ? { next: next.id } : forfeit);
      }
      if (plain || !dice.chance(this.o.moderation ?? 0.25)) continue;
      const host = dice.pick(b.view.hosts),
        what = dice.pick([
          "seat",
          "seat",
          "new",
          "leave",
          "blank",
          "unblank",
          "mute",
          "unmute",
          "remove",
          "rename",
          "refeed",
          "create",
        ]);
      if (what === "new") {
        const id = `h${b.names.length}`,
          team = b.spec.teams && dice.pick(b.spec.teams).id,
          reply = await call(what, "PUT", `/hosts/${id}`, { name: id, room: `${chain.room}-${id}`, team });
        if (reply.status === 200) this.spawn(this.host(b, b.names.indexOf(id)));
      } else if (what === "seat" || what === "rename") {
        const reply = await call(what, "PUT", `/hosts/${host.id}`, {
          name: what === "seat" ? host.name : `n${now()}`,
          room: host.room,
        });
        if (reply.status === 200 && host.seat === null) this.spawn(this.host(b, host.number));
      } else if (what === "refeed") {
        if (host.seat !== null) this.spawn(this.host(b, host.number));
      } else if (what === "create") await call(what, "PUT", "", b.spec);
      else if (what === "leave") await call(what, "DELETE", `/hosts/${host.id}`);
      else if (what !== "remove" || host.number > 1) await call(what, "POST", `/hosts/${host.id}/${what}`); // the viewers' rooms stay
    }
    return next;
  }

  async sendVotes(b, perS) {
    const { dice } = this,
      sent = b.sales;
    const gift = () => dice.pick([1, 2, 50, 1000, dice.int(1, 100000), b.spec.await_sign_off ? 7 : 4294967295]),
      host = () => dice.int(0, b.view.hosts.length - 1);
    for (let stop = Infinity; now() < stop && !this.over; await sleep(50)) {
      if (b.view.outcome !== "pending" && stop === Infinity) stop = now() + 1000;
      if (this.backlog > 200000 || b.match?.soldOut) continue;
      const finale = b.newest && b.newest.countdown * b.spec.media.segment_ms < 4000,
        count = Math.floor((perS * (finale ? 4 : 1)) / 20 + dice.next());
      const items = range(count).map(() => [b, this.vote(b), host(), dice.chance(0.3) || limited(b) ? gift() : 0]);
      // Some IDs go twice, through another edge, and half of those with another host and other points, or as the other kind.
      const twice = items
        .filter(() => dice.chance(0.05))
        .map((item) => {
          if (dice.chance(0.5)) return item;
          const points = dice.chance(0.5) || limited(b) ? gift() : 0;
          return [b, points > 0 === item[3] > 0 ? item[1] : this.otherKind(b, item[1]), host(), points];
        });
      this.backlog = (this.backlog ?? 0) + count;
      sent.push(
        this.bulk(items).then(() => (this.backlog -= count)),
        sleep(dice.pick([0, 0, 30, 1000])).then(() => this.bulk(twice)),
      );
      if (dice.chance(0.08))
        sent.push(
          dice.chance(0.6) || this.o.allSignOff
            ? this.httpVote(b, this.vote(b), host(), gift())
            : this.voteAs(b, { sub: "by-http" }),
        );
    }
    await Promise.all(sent);
  }

  // Reads of all kinds while the battle runs.
  async read(b, chain) {
    const { dice } = this,
      token = this.cluster.token({ role: "viewer", room: `${chain.room}-0`, sub: "reader" });
    for (; b.view.phase !== "ended" && !this.over; await sleep(300)) {
      this.spawn(this.once(b, "GET", `battles/${b.id}`));
      if (dice.chance(0.2)) this.spawn(this.once(b, "GET", `battles/${b.id}`, undefined, token));
      if (dice.chance(0.1)) this.spawn(this.readGift(b, dice.pick(b.votes)?.id ?? newId(), false));
      if (!b.newest || !dice.chance(0.6)) continue;
      const layout = dice.chance(0.2) ? 38 * 256 + (b.newest.layout & 7) : b.newest.layout,
        index = Math.max(0, b.newest.index - dice.pick([0, 0, 1, 5, 12]));
      this.spawn(
        this.once(b, "GET", `battles/${b.id}/segments/${layoutName(layout)}/${index}?mixer=${dice.int(0, 2)}`).then(
          ({ status, data, headers, call }) =>
            this.rec.fetches.push({
              b: b.n,
              t0: call.t0,
              t1: call.t1,
              layout,
              index,
              status,
              error: call.error,
              mixer: headers?.["duelcast-mixer"],
              s: status === 200 ? this.segment(b, data) : undefined,
            }),
        ),
      );
    }
  }

  async readGift(b, id, insist = true) {
    const { json, status, call } = await this[insist ? "insist" : "once"](b, "GET", `battles/${b.id}/gifts/${id}`);
    b.log.giftReads.push({ t0: call.t0, t1: call.t1, id, status, json });
  }

  async ledger(b) {
    const ledger = { t0: now(), gifts: [] },
      limit = this.dice.pick([97, 1000, 4096]);
    for (let cursor = ""; cursor !== null; ) {
      const reply = await this.insist(b, "GET", `battles/${b.id}/gifts?limit=${limit}${cursor && `&cursor=${cursor}`}`);
      if (reply.status !== 200) {
        ledger.error = reply.json?.error ?? "no answer";
        break;
      }
      ledger.gifts.push(...reply.json.gifts.map((gift) => [gift.id, b.names.indexOf(gift.host), gift.points]));
      cursor = reply.json.cursor;
    }
    b.log.ledgers.push(Object.assign(ledger, { t1: now() }));
  }

  // After the final, every vote is sent again, and some IDs as the other kind. Later the gifts are once more, and new ones too.
  async audit(b) {
    const { dice } = this,
      resend = async (votes) => {
        const all = votes
            .filter((vote) => vote.sends.length)
            .map((vote) => [b, vote, vote.sends[0][1], vote.sends[0][2]]),
          personal = limited(b) ? all.filter((item) => item[1].sub) : [],
          items = all.filter((item) => !(limited(b) && item[1].sub));
        while (items.length) await this.bulk(items.splice(0, 1500));
        await Promise.all(
          range(16).map(async () => {
            while (personal.length) await this.httpVote(...personal.pop());
          }),
        );
      };
    const asOtherKind = () =>
      this.bulk(
        dice
          .some(
            b.votes.filter((vote) => vote.sends.length && !vote.twin && !(limited(b) && !vote.sub)),
            40,
          )
          .map((vote) => [b, this.otherKind(b, vote), vote.sends[0][1], vote.sends[0][2] ? 0 : 3]),
      );
    while (b.view.outcome === "pending" && !this.over) {
      await this.insist(b, "GET", `battles/${b.id}`);
      await sleep(100);
    }
    await Promise.all([resend([...b.votes]), asOtherKind(), this.ledger(b)]);
    for (const vote of dice.some(b.votes.slice(-300), 4)) await this.readGift(b, vote.id);
    await until(
      () =>
        (this.healed && now() > this.healed + 3000) ||
        now() > b.view.closed_ms + 1000 * (this.cluster.settings.keep_vote_ids_s ?? 120) + 8000,
      140000,
    );
    await Promise.all([
      resend(b.votes.filter((vote) => (vote.sends[0]?.[2] ? dice.chance(0.5) : dice.chance(0.02)))),
      this.bulk([[b, this.vote(b), 0, 7]]),
      asOtherKind(),
      this.httpVote(b, this.vote(b), 1, 9),
      this.insist(b, "PUT", `battles/${b.id}`, b.spec),
      this.insist(b, "GET", `battles/${b.id}`),
    ]);
  }

  async listBattles() {
    for (; !this.stopping; await sleep(1500)) {
      const got = { t0: now(), ids: [] };
      for (let cursor = "", pages = 0; cursor !== null && pages < 100; pages++) {
        const { status, json } = await this.once(null, "GET", `battles?limit=4${cursor && `&cursor=${cursor}`}`);
        if (status !== 200) break;
        got.ids.push(...json.battles.map((battle) => battle.id));
        if ((cursor = json.cursor) === null) this.rec.lists.push({ ...got, t1: now() });
      }
    }
  }

  async finish() {
    for (let done = 0; done < this.tasks.length && now() < this.deadline + 6000; ) {
      const some = this.tasks.slice(done, (done = this.tasks.length));
      await Promise.race([Promise.all(some), sleep(this.deadline + 6000 - now())]);
    }
  }

  // A last look at each result, on several edges.
  async lastLook() {
    await Promise.all(
      [...this.live.values()]
        .filter((b) => b.view)
        .map(async (b) => {
          for (const _ of range(3)) await this.insist(b, "GET", `battles/${b.id}`);
          if (b.view.outcome !== "pending") await this.ledger(b);
        }),
    );
  }
}
