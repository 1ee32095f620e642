import { now } from "../record.ts";
import { Flag, isBridge, Phase, type Segment } from "../wire.ts";

const BUFFER_MS = 300;

type Shown = { from: number; leftMs: number; stopped: boolean };

const leftAt = ({ from, leftMs, stopped }: Shown, at: number) => Math.max(0, leftMs - (stopped ? 0 : at - from));

/** The countdown on a viewer's screen. It runs on by the viewer's own clock, unless the picture says that it stands. */
export class Countdown {
  #shown: Shown[] = [];

  constructor(
    readonly segmentMs: number,
    readonly behindMs: number,
  ) {}

  /** A bridge can only lower it or start it. */
  receive(segment: Pick<Segment, "layout" | "cut">) {
    const { phase, flags, countdown, cutMs } = segment.cut;
    const from = Math.max(now() + BUFFER_MS, cutMs + this.behindMs);
    const bound = isBridge(segment) ? this.#shown.at(-1) : undefined;
    this.#shown.push({
      from,
      leftMs: Math.min(phase === Phase.voting ? countdown * this.segmentMs : 0, bound ? leftAt(bound, from) : Infinity),
      stopped: (flags & Flag.clockStopped) !== 0 && (bound?.stopped ?? true),
    });
  }

  clear() {
    this.#shown = [];
  }

  /** There is none before the first picture. */
  shownMs() {
    const shown = this.#shown.findLast(({ from }) => from <= now());
    return shown && leftAt(shown, now());
  }
}
