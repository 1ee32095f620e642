// A record, indexed for the checks.
import type { Battle, Entry, Kind, Plan } from "./record.ts";

export type Content = Entry<"content">;

export function groupBy<T, K>(items: Iterable<T>, key: (item: T) => K) {
  const groups = new Map<K, T[]>();
  for (const item of items) groups.get(key(item))?.push(item) ?? groups.set(key(item), [item]);
  return groups;
}

export function need<K, V>(map: Map<K, V>, key: K): V {
  const value = map.get(key);
  if (value === undefined) throw new Error(`the record says nothing of ${key}`);
  return value;
}

export const same = (a: unknown, b: unknown) => JSON.stringify(a) === JSON.stringify(b);

/** All that may excuse a broken promise. The report counts each. */
export type Excuse =
  | "the auditor's own stall"
  | "the viewer's own stall"
  | "the viewer's own link"
  | "its edge failed"
  | "a starved edge"
  | "a blackout"
  | "a screen over 4 s behind"
  | "a move of over 3.5 s"
  | "a close that was 60 s late";

/** Judges one case. The evidence is shown if it neither holds nor is excused. */
export type Expect = (holds: boolean | Excuse, at: number, evidence: unknown) => void;
export type Check = {
  run(history: History, expect: Expect): void;
  /** Whether it makes sense for this plan. */
  applies?(plan: Plan): boolean;
  /** Whether the plan is sure to exercise it, so that a run fails if nothing was checked. */
  exercised?(plan: Plan): boolean;
};

export type Span = { from: number; to: number };
export const overlaps = (span: Span, from: number, to: number) => span.from <= to && span.to >= from;

export const synthetic = (plan: Plan) => plan.codec === "synthetic";
export const changesFleet = (plan: Plan) => plan.faults === "changes";
export const upgrades = (plan: Plan) => plan.faults === "upgrade";
/** Brief in an upgrade, so that its battles soon leave the memory, and are read from the stores. */
export const keepIdsSeconds = (plan: Plan) => (upgrades(plan) ? 5 : 120);
export const playsSeasons = (plan: Plan) => plan.faults !== "drills";
export const playsMatch = (plan: Plan) => !plan.fleet && ["all", "minority"].includes(plan.faults);
export const drills = (start: string) => (plan: Plan) => plan.drills.some((name) => name.startsWith(start));
export const ownFleet = (plan: Plan) => !plan.fleet;

/** A battle that is younger may not have reached its nodes yet. */
const SETTLING_MS = 1000;

export type Fault = Span & { node: string; action: string; served?: string[]; healedAt: number };

export class History {
  plan;
  contents;
  battles;
  /** Each battle's first final. */
  finals = new Map<string, Battle>();
  /** Each viewer's entries. */
  viewers;
  /** Each connection's entries. */
  links;
  /** Each lasts until its node is ready again. */
  faults: Fault[];
  /** Each lasts until its last node was started, woken or linked again. */
  outages;
  #byKind;
  #stalls: Entry<"stall">[];
  #troubles;
  #dials;

  constructor(readonly entries: Entry[]) {
    this.#byKind = groupBy(entries, (entry) => entry.kind);
    this.plan = this.all("plan")[0];
    this.contents = new Map(this.all("content").map((content) => [content.hash, content]));
    this.battles = new Map(this.all("creating").map((entry) => [entry.battle, entry]));
    for (const { battle, body } of this.all("answer")) {
      if (body.outcome !== "pending" && body.outcome !== "lost" && !this.finals.has(battle))
        this.finals.set(battle, body);
    }
    this.viewers = groupBy(
      entries.filter((entry) => "client" in entry).filter(({ client }) => client.startsWith("viewer")),
      (entry) => entry.client,
    );
    this.links = groupBy(
      entries.filter((entry) => "link" in entry),
      (entry) => entry.link,
    );
    this.#stalls = this.all("stall");
    this.faults = this.all("fault").map(({ node, action, served, at }) => {
      const next = (kind: "healed" | "ready") =>
        Math.min(...this.all(kind).flatMap((entry) => (entry.node === node && entry.at > at ? entry.at : [])));
      return { node, action, served, from: at, healedAt: next("healed"), to: next("ready") };
    });
    this.#troubles = groupBy(this.all("trouble"), ({ client }) => client);
    const ends = new Map([...this.all("lost"), ...this.all("unopened")].map(({ link, at }) => [link, at]));
    this.#dials = new Map(
      [...groupBy(this.all("dialed"), ({ client }) => client)]
        .filter(([client]) => client.startsWith("viewer"))
        .map(([client, all]) => [
          client,
          all.map(({ link, edge, at }) => {
            const next = all.find((other) => other.at > (ends.get(link) ?? Infinity));
            return { link, edge, from: at, to: next?.at ?? Infinity };
          }),
        ]),
    );
    this.outages = this.all("outage").map((outage) => ({ of: outage.of, ...this.#spanOf(outage) }));
  }

  all<K extends Kind>(kind: K) {
    return (this.#byKind.get(kind) ?? []) as Entry<K>[];
  }

  content = (hash: string) => need(this.contents, hash);
  media = (battle: string) => need(this.battles, battle).spec.media;
  bytesPerMs = (content: Content) => this.media(content.battle).rungs_kbit[content.layout.size % 4] / 8;

  /** The part of a span in which the auditor itself did not run. */
  stalledMs(from: number, to: number) {
    let sum = 0;
    for (const stall of this.#stalls) {
      if (stall.from >= to) break;
      sum += Math.max(0, Math.min(to, stall.at) - Math.max(from, stall.from));
    }
    return sum;
  }

  /** The length of a span, less the auditor's own stalls. */
  elapsedMs = (from: number, to: number) => to - from - this.stalledMs(from, to);

  /** Whether a span keeps a limit. */
  within = (from: number, to: number, limitMs: number): boolean | Excuse =>
    to - from <= limitMs || (this.elapsedMs(from, to) <= limitMs && "the auditor's own stall");

  /** Whether a fault's node worked for the battle, or may have been asked to while it was down. */
  served({ served, from, healedAt }: Fault, battle: string) {
    const createdAt = need(this.battles, battle).at;
    return createdAt < healedAt && (!served || served.includes(battle) || createdAt > from - SETTLING_MS);
  }

  /** The battle that a client last asked for or fed by then. */
  battleOf(entries: Entry[], at: number) {
    const last = entries.findLast((entry) => entry.at <= at && (entry.kind === "join" || entry.kind === "chunk"));
    return last && "battle" in last ? last.battle : undefined;
  }

  edgeOf(link: number) {
    return need(this.links, link).find((entry) => entry.kind === "dialed")?.edge;
  }

  /** Whether a node was harmed during the span: a connection's edge, or any whose name starts with the text. */
  harmed(target: number | string, from: number, to: number) {
    const edge = typeof target === "number" ? this.edgeOf(target) : undefined;
    const matches = (node: string) => (typeof target === "number" ? node === edge : node.startsWith(target));
    return this.faults.some((fault) => overlaps(fault, from, to) && matches(fault.node));
  }

  /** Whether a connection's edge was dead, paused or cut off during the span. Its time to recover does not count. */
  edgeFailed(link: number, from: number, to: number): false | Excuse {
    const edge = this.edgeOf(link);
    const failed = this.faults.filter(({ node, action }) => node === edge && ["kill", "pause", "cut"].includes(action));
    return failed.some((fault) => overlaps({ ...fault, to: fault.healedAt }, from, to)) && "its edge failed";
  }

  /** When a connection last brought anything before then. A failure of its edge counts if nothing has come since. */
  heardBy(link: number, at: number) {
    return need(this.links, link).findLast((entry) => entry.kind === "received" && entry.at <= at)?.at ?? at;
  }

  /** A viewer's connections, and attempts at one, during the span. Each lasts until another is dialed after its end. */
  linksOf(client: string, from: number, to: number) {
    return (this.#dials.get(client) ?? []).filter((span) => overlaps(span, from, to));
  }

  troublesOf = (client: string) => (this.#troubles.get(client) ?? []).map((each) => ({ ...each, to: each.at }));

  ownTrouble(client: string, from: number, to: number): false | Excuse {
    const trouble = this.troublesOf(client).find((span) => overlaps(span, from, to));
    return !!trouble && (trouble.how === "stalled" ? "the viewer's own stall" : "the viewer's own link");
  }

  get lags() {
    return this.all("lag").map(({ from, at }) => ({ from, to: at }));
  }

  /** The outages that stop the picture. */
  get interruptions() {
    return this.outages.filter(({ of }) => !of.startsWith("tally"));
  }

  /** Whether one of those overlaps the span, until its nodes were ready again. */
  inOutage = (from: number, to: number) =>
    this.interruptions.some((outage) => overlaps({ ...outage, to: outage.readyAt }, from, to));

  /** Whether the span overlaps a blackout, or this long after one. */
  inBlackout = (from: number, to: number, afterMs = (_lastedMs: number) => 0): false | Excuse =>
    this.outages.some((each) => each.of === "blackout" && overlaps(each, from - afterMs(each.to - each.from), to)) &&
    "a blackout";

  #spanOf({ from, at, nodes }: Entry<"outage">) {
    const faults = this.faults.filter((fault) => nodes.includes(fault.node) && fault.from <= from && fault.to >= at);
    return {
      from: Math.min(...faults.map((fault) => fault.from)),
      to: Math.max(...faults.map((fault) => fault.healedAt)),
      readyAt: Math.max(...faults.map((fault) => fault.to)),
    };
  }

  /** The earliest time at which the battle may close. */
  closeOf(battle: string) {
    const { at, spec } = need(this.battles, battle);
    return Math.min(
      at + (spec.voting_s + (this.finals.get(battle)?.grace_s ?? 0)) * 1000,
      this.all("ending").find((ending) => ending.battle === battle)?.at ?? Infinity,
    );
  }
}
