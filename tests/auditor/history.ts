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

/** Judges one case. The evidence is shown if it does not hold. */
export type Expect = (holds: boolean, at: number, evidence: unknown) => void;
export type Check = { run(history: History, expect: Expect): void; applies?(plan: Plan): boolean };

export const synthetic = (plan: Plan) => plan.codec === "synthetic";
export const changesFleet = (plan: Plan) => plan.faults === "changes";
export const jamsEdge = (plan: Plan) => plan.faults === "jam";
export const ownFleet = (plan: Plan) => !plan.fleet;

export class History {
  plan;
  contents;
  battles;
  /** Each battle's first exact result. */
  finals = new Map<string, Battle>();
  /** Each viewer's entries. */
  viewers;
  /** Each connection's entries. */
  links;
  #byKind;
  #stalls: Entry<"stall">[];
  #faults;
  #outages;

  constructor(readonly entries: Entry[]) {
    this.#byKind = groupBy(entries, (entry) => entry.kind);
    this.plan = this.all("plan")[0];
    this.contents = new Map(this.all("content").map((content) => [content.hash, content]));
    this.battles = new Map(this.all("creating").map((entry) => [entry.battle, entry]));
    for (const { battle, body } of this.all("answer")) {
      if (body.outcome === "exact" && !this.finals.has(battle)) this.finals.set(battle, body);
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
    this.#faults = this.all("fault").map(({ node, at }) => ({
      node,
      from: at,
      to: this.all("ready").find((ready) => ready.node === node && ready.at > at)?.at ?? Infinity,
    }));
    this.#outages = this.all("outage")
      .filter(({ of }) => !of.startsWith("tally"))
      .map((outage) => this.#spanOf(outage));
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

  edgeOf(link: number) {
    return need(this.links, link).find((entry) => entry.kind === "connected")?.edge;
  }

  /** Whether a node was harmed during the span: a connection's edge, or any whose name starts with the text. */
  harmed(target: number | string, from: number, to: number) {
    const edge = typeof target === "number" ? this.edgeOf(target) : undefined;
    const matches = (node: string) => (typeof target === "number" ? node === edge : node.startsWith(target));
    return this.#faults.some((fault) => fault.from <= to && fault.to >= from && matches(fault.node));
  }

  /** Whether an outage that stops the picture overlaps the span. */
  inOutage(from: number, to: number) {
    return this.#outages.some((outage) => outage.from <= to && outage.to >= from);
  }

  /** It lasts from its first fault until the nodes are ready. */
  #spanOf({ from, at, nodes }: Entry<"outage">) {
    const faults = this.#faults.filter((fault) => nodes.includes(fault.node) && fault.from <= from && fault.to >= at);
    return {
      from: Math.min(...faults.map((fault) => fault.from)),
      to: Math.max(...faults.map((fault) => fault.to)),
    };
  }

  /** The earliest time at which the battle may close. */
  closeOf(battle: string) {
    const { at, spec } = need(this.battles, battle);
    return Math.min(
      at + spec.voting_s * 1000,
      this.all("ending").find((ending) => ending.battle === battle)?.at ?? Infinity,
    );
  }
}
