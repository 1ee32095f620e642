import { now } from "../record.ts";
import { Flag, Phase, type Segment } from "../wire.ts";

const BUFFER_MS = 300;

/** The countdown on a viewer's screen. It runs on by the viewer's own clock, unless the picture says that it stands. */
export class Countdown {
  #shown: { from: number; leftMs: number; stopped: boolean }[] = [];

  constructor(
    readonly segmentMs: number,
    readonly behindMs: number,
  ) {}

  receive({ phase, flags, countdown, cutMs }: Segment["cut"]) {
    this.#shown.push({
      from: Math.max(now() + BUFFER_MS, cutMs + this.behindMs),
      leftMs: phase === Phase.voting ? countdown * this.segmentMs : 0,
      stopped: (flags & Flag.clockStopped) !== 0,
    });
  }

  clear() {
    this.#shown = [];
  }

  /** There is none before the first picture. */
  shownMs() {
    const shown = this.#shown.findLast(({ from }) => from <= now());
    return shown && Math.max(0, shown.leftMs - (shown.stopped ? 0 : now() - shown.from));
  }
}
