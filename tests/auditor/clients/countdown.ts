import { now } from "../record.ts";
import { Flag, Phase, type Segment } from "../wire.ts";

const BUFFER_MS = 300;
const DRIFT = 0.01;

/** The countdown on a viewer's screen. Each segment sets it, and it runs on from when that segment was due. */
export class Countdown {
  #shown: { from: number; leftMs: number; zeroAt: number }[] = [];
  #last?: { dueAt: number; cutMs: number };

  constructor(
    readonly segmentMs: number,
    readonly behindMs: number,
  ) {}

  dueAt(cutMs: number) {
    const { segmentMs } = this;
    const last = this.#last ?? { dueAt: Infinity, cutMs };
    return Math.min(now(), last.dueAt + Math.max(cutMs - last.cutMs, segmentMs) + DRIFT * segmentMs);
  }

  receive({ phase, flags, countdown, cutMs }: Segment["cut"]) {
    const { segmentMs } = this;
    const dueAt = this.dueAt(cutMs);
    this.#last = { dueAt, cutMs };
    const from = Math.max(dueAt + BUFFER_MS, cutMs + this.behindMs);
    const leftMs = phase === Phase.voting ? countdown * segmentMs : 0;
    this.#shown.push({ from, leftMs, zeroAt: from + leftMs + (flags & Flag.clockStopped ? segmentMs : 0) });
  }

  clear() {
    this.#shown = [];
    this.#last = undefined;
  }

  /** There is none before the first picture. */
  shownMs() {
    const shown = this.#shown.findLast(({ from }) => from <= now());
    return shown && Math.max(0, Math.min(shown.leftMs, shown.zeroAt - now()));
  }
}
