// The record: all that passes from the clients to the checker. One JSON object a line, with times in ms since 1970.
import { once } from "node:events";
import { createReadStream, createWriteStream } from "node:fs";
import { loadavg } from "node:os";
import { createInterface } from "node:readline";
import type { Layout, Segment } from "./wire.ts";

/** `cells` is the number of stage cells, and of tally cells. */
export type Size = { edges: number; relays: number; mixers: number; cells: number };

export type Plan = Size & {
  seed: number;
  seconds: number;
  viewers: number;
  /** Battles that run side by side. */
  battles: number;
  cellSize: number;
  segmentMs: number;
  codec: "synthetic" | "h264";
  faults: "all" | "minority" | "mixer" | "changes" | "upgrade" | "drills" | "none";
  /** With "drills", their names in order. */
  drills: string[];
  /** The length of a drill's interruption. */
  outageSeconds: number;
  /** The fleet file of a running fleet, which the auditor does not control. */
  fleet?: string;
};

export type Media = { codec: string; segment_ms: number; fps: number; rungs_kbit: number[] };
export type Spec = {
  hosts: { id: string; name: string; room: string }[];
  voting_s: number;
  result_s: number;
  reference: string;
  media: Media;
  sizes: string[];
};
export type Battle = {
  id: string;
  version: number;
  phase: string;
  outcome: string;
  reference: string;
  created_ms: number;
  closed_ms: number | null;
  grace_s?: number;
  winners: string[];
  overtime?: boolean;
  added_s?: number;
  banned_viewers?: number;
  feeding?: string[];
  newest_index: number | null;
  hosts: {
    id: string;
    number: number;
    seat: number | null;
    blanked: boolean;
    removed: boolean;
    points?: number;
    free_points?: number;
    gift_points?: number;
  }[];
};
export type Ballot = { ballot: number; battle: string; id: string; host: number; gift: number };

type OnLink = { client: string; link: number };
type Fields = {
  plan: Plan;
  finished: object;
  /** This drill begins. */
  drill: { name: string };
  /** The auditor's own event loop did not run. */
  stall: { from: number; loadAverage: number };
  /** `served` are the battles that a relay, mixer or stage node then did work for. */
  fault: { node: string; action: string; served?: string[] };
  /** Every byte between nodes was delayed from `from` until now. */
  lag: { from: number };
  /** A stage node leads a battle, and did not at `from`. */
  led: { node: string; battle: string; from: number };
  /** Its repair began at `from`. */
  healed: { node: string; from: number };
  /** From `from` until now, a viewer's own link dropped every packet, or the viewer read nothing. */
  trouble: { client: string; how: "dark" | "lossy" | "stalled"; from: number };
  ready: { node: string; ready: boolean };
  crashed: { node: string; cause: string };
  /**
   * Of a role (all its nodes, or a majority of each of its cells), one "stage cell" or "tally cell" of several, "all"
   * nodes, or the whole network in a "blackout". It lasts from when it was complete until its repair began.
   */
  outage: { of: string; from: number; nodes: string[] };
  /** One cell of a role was in trouble from `from` until now. Of these battles, the `spared` are known to be elsewhere. */
  confined: { role: string; from: number; battles: string[]; spared: string[] };
  /** One question to an edge whose knowledge was old, or had just been restored. */
  inquiry: { what: string; edge: string; restored: boolean; truth: string; got: string };
  /** A fleet file that was copied to the machines from `from` on, and is now on all. */
  edit: { action: "add" | "drain" | "remove" | "replace"; from: number; nodes: string[] };
  /** A node that got SIGTERM at `from` has exited, with this status or signal. */
  stopped: { node: string; from: number; cause: string };
  /** The stage nodes that hold a battle which was created after the drain. */
  placed: { battle: string; nodes: string[] };
  /** The tally nodes that gained vote IDs while only such battles were open. */
  voting: { nodes: string[] };
  creating: { battle: string; spec: Spec };
  ending: { battle: string; how: string; next: string | null };
  answer: { call: string; battle: string; host?: string; sentAt: number; body: Battle };
  /** A call that had to succeed, and did not. */
  failure: { what: string };
  probe: { what: string; expected: string; got: string };
  webhook: { body: string; timestamp: string; signature: string; expectedSignature: string; accepted: boolean };
  /** `countdownMs` is what the viewer's screen showed at the tap. */
  vote: Ballot & { via: string; countdownMs?: number };
  /** `points` is what the answer says that the ID counted. */
  verdict: { ballot: number; verdict: string; host: number; points?: number };
  /** What one token's flood of votes added to a final, and the answers to its first votes before it and after it. */
  flood: { from: number; sent: number; points: number; firstAnswers: string[]; resentAnswers: string[] };
  /** A match of teams and its rematch. Each vote was sent twice, and a gift has no `sub`. */
  match: {
    inLobby: string[];
    votes: { host: number; sub: string; points: number; verdicts: string[] }[];
    final: Battle;
    events: string[];
    givenUp: Battle;
    /** The rematch's `feeding` during the first battle's lobby, and during its result. */
    feedsRematch: string[][];
  };
  content: Segment & { battle: string; hash: string; bytes: number };
  copy: { battle: string; layout: Layout; chained: boolean; index: number; hash: string; mixer: string };
  init: { battle: string; size: number | "sound"; data: string };
  dialed: OnLink & { edge: string };
  /** The attempt has ended. */
  unopened: OnLink;
  connected: OnLink & { edge: string };
  terms: OnLink & { silenceMs: number; voteGapMs: number };
  /** It arrived between `earliest` and `at`. */
  received: OnLink & { bytes: number; earliest: number };
  /** Its edge has said nothing for as long as the client bears. */
  silence: OnLink & { heardAt: number; limitMs: number };
  /** The edge would take this client. */
  welcome: OnLink;
  hold: OnLink;
  lost: OnLink & { cause: string };
  /** `unknown` are the URLs that it names and the fleet has never had. */
  goodbye: OnLink & { code: string; edges: string[]; unknown: string[] };
  join: OnLink & { request: number; battle: string; layout: Layout; nextIndex: number | null; ownSeat: number };
  /** It is `overtaken` if the viewer has sent another Join since. */
  joinAnswer: OnLink & { request: number; code: string; layout?: Layout; overtaken: boolean };
  /** A segment that is not shown: one of the old run between a Join and its answer, or an overdue one. */
  ignored: OnLink & { hash: string };
  segment: OnLink & { hash: string };
  runEnded: OnLink & { battle: string; code: string; next: string | null };
  tap: { client: string; tap: number; layout: Layout };
  /** `tap` is its number on the wire, and `of` that of the viewer's tap. */
  switch: OnLink & { tap: number; of: number; layout: Layout };
  switched: OnLink & { tap: number; code: string };
  /** The viewer refused its own tap. */
  gaveUp: { client: string; tap: number };
  feedStarted: OnLink;
  chunk: OnLink & {
    battle: string;
    host: number;
    number: number;
    sources: string[];
    flaw: "none" | "damaged" | "other tile" | "displaced";
  };
  chunkAnswer: OnLink & { number: number; code: string };
  displaced: OnLink & { goodbye: string };
};

export type Kind = keyof Fields;
export type Entry<K extends Kind = Kind> = { [Each in K]: { kind: Each; at: number } & Fields[Each] }[K];

export const now = () => performance.timeOrigin + performance.now();

const PULSE_MS = 10;
const LEAST_STALL_MS = 40;

export class Recorder {
  /** The last pulse after which the sockets have all been read, so whatever is read now came later. */
  #lastDrained = now();
  #file;
  #pulse;

  constructor(path: string) {
    this.#file = createWriteStream(path);
    let last = now();
    this.#pulse = setInterval(() => {
      if (now() - last > LEAST_STALL_MS) this.add("stall", { from: last, loadAverage: loadavg()[0] });
      last = now();
      const pulse = last;
      // While timers are overdue, Node runs one pulse after another and reads nothing in between.
      setImmediate(() => (this.#lastDrained = pulse));
    }, PULSE_MS);
  }

  /** When whatever is read now arrived: now, unless the auditor has just stalled. */
  get earliestArrival() {
    return now() - this.#lastDrained > LEAST_STALL_MS ? this.#lastDrained : now();
  }

  add<K extends Kind>(kind: K, fields: Fields[K]) {
    if (!this.#file.writableEnded) this.#file.write(`${JSON.stringify({ kind, at: now(), ...fields })}\n`);
  }

  async close() {
    clearInterval(this.#pulse);
    await once(this.#file.end(), "close");
  }
}

export async function readRecord(path: string) {
  const entries: Entry[] = [];
  for await (const line of createInterface(createReadStream(path))) entries.push(JSON.parse(line));
  return entries;
}
