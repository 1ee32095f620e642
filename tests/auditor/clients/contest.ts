import { spawn } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { binary } from "../binary.ts";
import { type Ballot, now, type Spec } from "../record.ts";
import { bigSeats, Focus, formName, isBridge, type Layout, message, sizeName, Type } from "../wire.ts";
import { hostId, postVote, sendBulk } from "./backend.ts";
import { Host } from "./host.ts";
import { probeDirectory, probeHls, probeRefusals, probeSocket } from "./probes.ts";
import { type Edge, freshId, type Session, until } from "./session.ts";

export type Ending = "end" | "timer" | "close" | "take-down";

/** In a long outage, more would only keep the auditor busy with repeats. */
const OPEN_ROUNDS = 16;
const OVERDUE_MS = 75_000;
const THIN = { codec: "synthetic", fps: 8, rungs_kbit: [40, 80, 160, 320] };
const H264 = { codec: "h264", fps: 10, rungs_kbit: [200, 400, 800, 1600] };

/** The platform's side of one battle, from its creation to its result. */
export class Contest {
  battle = "";
  hosts;
  layouts: Layout[];
  topSize;
  /** When its countdown reaches zero, if nothing stops it. */
  zeroAt = 0;
  /** Hosts who have been seated, and so can be voted for. */
  #seated;
  #finished?: Promise<void>;
  #moderating?: Promise<unknown>;
  #spec: Spec;
  #random;
  #final = false;
  #feeds: { stop(): void }[] = [];
  #choices: Omit<Ballot, "ballot">[] = [];
  #tasks: Promise<unknown>[] = [];

  constructor(
    readonly session: Session,
    readonly name: string,
    room: string,
    readonly seconds: number,
    readonly ending: Ending,
    /** Whether it is also probed and moderated. */
    readonly eventful = true,
  ) {
    const real = session.plan.codec === "h264";
    this.#random = session.random(name);
    // Seat 5 stays unused, for the probes, and the guest takes another.
    this.hosts = real ? 2 : 2 + this.#random.below(3);
    this.#seated = this.hosts;
    const focuses = Array.from({ length: Focus.leader + 1 }, (_, focus) => focus).filter(
      (focus) => focus === Focus.leader || bigSeats(focus).every((seat) => seat < this.hosts),
    );
    // Size 7 is not allowed, also for the probes.
    const sizes = real ? [0, 1] : [0, 1, 2, 3, 4, 5, 6];
    this.topSize = real ? 1 : 3;
    this.layouts = (real ? [1, 2] : focuses).flatMap((focus) => sizes.map((size) => ({ focus, size })));
    this.#spec = {
      hosts: Array.from({ length: this.hosts }, (_, number) => ({
        id: hostId(number),
        name: `Host ${number}`,
        room: `${room}-${number}`,
      })),
      voting_s: ending === "timer" ? Math.round(seconds) : 3600,
      result_s: 2,
      reference: name,
      media: { ...(real ? H264 : THIN), segment_ms: session.plan.segmentMs },
      sizes: sizes.map(sizeName),
    };
  }

  /** Its ID comes from `edge`, or from any. */
  async create(edge?: Edge) {
    const { session } = this;
    const minted = edge && JSON.parse((await session.requestAt(edge, "POST", "battle-ids")).data.toString());
    this.battle = (minted?.id ? minted : await session.demand("POST", "battle-ids"))?.id;
    this.zeroAt = now() + this.#spec.voting_s * 1000;
    session.record.add("creating", { battle: this.battle, spec: this.#spec });
    session.battles.push(this.battle);
    if (this.ending === "timer") session.timed.add(this.battle);
    const [created] = await Promise.all([this.#put(), this.#put()]);
    if (!created) throw new Error(`could not create ${this.name}`);
    for (let number = 0; number < this.hosts; number++) this.#feed(number);
    this.#tasks.push(this.#vote(), this.#sample(), this.#readWithToken());
    if (session.plan.codec === "h264") this.#tasks.push(this.#fetchInits());
    if (!this.eventful) return;
    this.#tasks.push(probeRefusals(session, this.battle, this.#spec), probeDirectory(session, this.battle));
    if (session.plan.codec === "synthetic") this.#tasks.push(this.#moderate());
  }

  /** Seats one more host, who gets votes from then on. It gives the host's number, which is also its seat. */
  async seatGuest(room: string) {
    const host = hostId(this.hosts);
    const seat = { path: `/hosts/${host}`, host, body: { name: "Guest", room } };
    if (await this.session.call("seat", "PUT", this.battle, seat)) this.#seated++;
    return this.hosts;
  }

  /** Sends this many new votes in one batch. */
  burst(votes: number) {
    return sendBulk(
      this.session,
      Array.from({ length: votes }, () => this.#choose()),
    );
  }

  /** Waits for its timed close, for longer than that may take. */
  closes() {
    const isOver = async () => (await this.session.call("read", "GET", this.battle))?.phase !== "voting";
    return until(isOver, this.zeroAt + OVERDUE_MS - now(), 200);
  }

  /** Ends it in its own way, once, and waits for its end. */
  finish(next: string | null = null) {
    this.#finished ??= this.#finish(next);
    return this.#finished;
  }

  async #finish(next: string | null) {
    const { session, battle, ending } = this;
    const named = ending === "end" ? next : null;
    // The checks take the first final's hosts for the last.
    await this.#moderating;
    if (ending !== "timer") {
      session.record.add("ending", { battle, how: ending, next: named });
      await session.call(ending, "POST", battle, { path: `/${ending}`, body: named ? { next } : undefined });
    }
    const read = () => session.call("read", "GET", battle);
    await until(async () => (await read())?.outcome !== "pending", session.patienceMs + this.seconds * 1000, 200);
    session.timed.delete(battle);
    await this.revisit();
    this.#final = true;
    await until(async () => (await read())?.phase === "ended", undefined, 300);
    await Promise.all(this.#tasks);
    for (const feed of this.#feeds) feed.stop();
  }

  /** After the final: reads it, creates the battle again, and repeats old votes for other hosts. */
  async revisit(call = "read") {
    const { session, battle } = this;
    const again = Array.from({ length: 20 }, () => this.#duplicate());
    await Promise.all([
      session.call(call, "GET", battle),
      this.#readWithToken(),
      this.#put(),
      sendBulk(session, again),
      postVote(session, this.#duplicate()),
    ]);
  }

  #put = () => this.session.call("create", "PUT", this.battle, { body: this.#spec });

  #readWithToken() {
    const { session, battle } = this;
    return session.call("token read", "GET", battle, { token: session.token({ role: "viewer", battle }) });
  }

  #feed(number: number) {
    const { session, battle } = this;
    if (session.plan.codec === "synthetic") {
      this.#feeds.push(new Host(session, `${this.name} ${hostId(number)}`, battle, hostId(number)));
      return;
    }
    const child = spawn(binary, ["host", "--fleet", session.fleetPath, "--as", hostId(number), battle], {
      stdio: "ignore",
    });
    this.#feeds.push({ stop: () => child.kill("SIGKILL") });
  }

  #choose() {
    const gift = this.#random.chance(0.3)
      ? this.#random.chance(0.01)
        ? 2 ** 32 - 1
        : this.#random.pick([1, 7, 1000])
      : 0;
    const host = this.#random.below(this.#seated);
    const choice = { battle: this.battle, id: freshId(), host, gift };
    this.#choices.push(choice);
    return choice;
  }

  /** For any host, and often with other points. As the other kind, it is another vote. */
  #duplicate(of = this.#random.pick(this.#choices)) {
    const gift = this.#random.chance(0.3) ? this.#random.pick([0, 1, 5, 500]) : of.gift;
    return { ...of, host: this.#random.below(this.#seated), gift };
  }

  /** New votes and old ones, and pairs that race through two edges for different hosts. */
  async #vote() {
    const { session } = this;
    // So that even a short battle has a gift that is repeated with other points.
    const gift = { battle: this.battle, id: freshId(), host: 0, gift: 7 };
    const sent: Promise<unknown>[] = [sendBulk(session, [gift, { ...gift, gift: 5 }], session.edges[0])];
    let open = 0;
    while (!this.#final) {
      const fresh = Array.from({ length: 10 }, () => this.#choose());
      const single = this.#choose();
      open++;
      const round = Promise.all([
        sendBulk(session, [...fresh, this.#duplicate(fresh[0]), this.#duplicate(), this.#duplicate(single)]),
        postVote(session, single),
        postVote(session, this.#duplicate()),
      ]);
      sent.push(round.then(() => open--));
      await until(() => open < OPEN_ROUNDS || this.#final, session.patienceMs);
      await sleep(this.#random.between(200, 500));
    }
    await Promise.all(sent);
  }

  /** Has two mixers make a segment again that a viewer got, and its bridge, at once or many seconds later. */
  async #sample() {
    const { session, battle } = this;
    while (!this.#final) {
      await sleep(700);
      const seen = this.#random.pick(session.recent.filter((item) => item.battle === battle));
      if (!seen) continue;
      const { layout, chained, cut } = seen.segment;
      if (session.plan.codec === "h264" && !isBridge(seen.segment) && !chained)
        await probeHls(session, battle, seen.segment);
      await Promise.all([
        this.#remake(layout, cut.index, chained),
        this.#remake({ ...layout, focus: Focus.bridge }, cut.index),
      ]);
    }
  }

  async #remake(layout: Layout, index: number, chained = false) {
    const { session, battle } = this;
    for (const rank of [0, 1]) {
      const path = `battles/${battle}/segments/${formName({ layout, chained })}/${index}?mixer=${rank}`;
      const { status, headers, data } = await session.request("GET", path, undefined, undefined, 100);
      if (status !== 200) continue;
      const mixer = headers.get("Duelcast-Mixer") ?? "";
      session.record.add("copy", { battle, layout, chained, index, hash: session.keep(battle, data), mixer });
    }
  }

  async #fetchInits() {
    for (const size of [0, 1, "sound"] as const) {
      const name = size === "sound" ? size : `init/portrait${size}`;
      const { data } = await this.session.request("GET", `battles/${this.battle}/${name}.mp4`);
      this.session.record.add("init", { battle: this.battle, size, data: data.toString("base64") });
    }
  }

  async #moderate() {
    const { session, battle } = this;
    const guest = hostId(this.hosts);
    const change = (call: string, method: string, host: string, suffix = "") =>
      session.call(call, method, battle, { path: `/hosts/${host}${suffix}`, host });
    const guestToken = session.token({ role: "host", battle, sub: guest });
    const steps = [
      () => this.seatGuest("guest").then((number) => this.#feed(number)),
      () => change("blank", "POST", hostId(1), "/blank"),
      // Viewers are of the first two hosts' rooms, so those keep their seats.
      () => change("leave", "DELETE", this.hosts > 2 ? hostId(2) : guest),
      () => change("unblank", "POST", hostId(1), "/unblank"),
      () => change("remove", "POST", guest, "/remove"),
      () =>
        probeSocket(
          session,
          "a removed host's feed",
          "forbidden",
          "feed",
          guestToken,
          message(Type.startFeed).id(battle),
        ),
    ];
    const deadline = now() + this.seconds * 1000 - 2500;
    for (const step of steps) {
      await sleep(this.seconds * 100);
      // A battle that was created late still ends on time.
      if (now() >= deadline || this.#finished) return;
      this.#moderating = step();
      await this.#moderating;
    }
  }
}
