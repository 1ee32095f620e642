import { createHash } from "node:crypto";

/** A stream of its own for each name, so that one client's timing never changes another's choices. */
export class Random {
  #draws = 0;
  constructor(
    readonly seed: number,
    readonly name: string,
  ) {}

  fraction = () =>
    createHash("sha256")
      .update(`${this.seed}/${this.name}/${this.#draws++}`)
      .digest()
      .readUInt32LE() /
    2 ** 32;
  between = (low: number, high: number) => low + this.fraction() * (high - low);
  below = (count: number) => Math.floor(this.fraction() * count);
  chance = (share: number) => this.fraction() < share;
  pick = <T>(items: readonly T[]) => items[this.below(items.length)];

  shuffled<T>(items: readonly T[]) {
    const left = [...items];
    return items.map(() => left.splice(this.below(left.length), 1)[0]);
  }
}
