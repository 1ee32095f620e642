// What a platform adds for a match: lobbies, teams, added time, forfeits, limits on free votes, bans and sign-offs.
import { newId, range, sleep, until } from "./util.mjs";

/** One battle's match. `call(what, method, path, body)` makes a call that the record keeps as an operation. */
export class Match {
  /** The platform has stopped selling gifts. */
  soldOut = false;

  constructor(play, b, chain, call) {
    Object.assign(this, { play, dice: play.dice, b, chain, call });
    const { dice } = this,
      teams = dice.int(2, Math.min(3, b.names.length));
    if (dice.chance(0.4)) b.spec.start = "manual";
    if (dice.chance(0.6)) b.spec.overtime_s = dice.int(2, 4);
    if (dice.chance(0.6)) b.spec.await_sign_off = true;
    if (dice.chance(0.4)) b.spec.free_votes_per_viewer = dice.pick([0, 1, 3, 10]);
    if (dice.chance(0.4))
      b.spec.teams = range(teams).map((t) => ({ id: `t${t}`, hosts: b.names.filter((_, i) => i % teams === t) }));
  }

  get #open() {
    return ["lobby", "voting"].includes(this.b.view.phase) && !this.play.over;
  }

  /** Once the battle exists. */
  async run() {
    const { dice, b } = this;
    await Promise.all([
      b.spec.start && this.#start(),
      b.spec.await_sign_off && this.#signOff(),
      ...range(dice.pick([0, 1, 3])).map(() => this.#extend()),
      dice.chance(0.5) && this.#ban(),
      this.#tryBanned(),
      ...range(3).map(() => this.#visit()),
    ]);
  }

  #someTime() {
    return until(() => !this.#open, this.dice.int(0, this.b.spec.voting_s * 1000 + 6000));
  }

  async #start() {
    do await sleep(this.dice.int(300, 4000));
    while ((await this.call("start", "POST", "/start")).status !== 200 && this.#open && this.dice.chance(0.7));
    if (this.b.view.phase === "lobby") await this.call("close", "POST", "/close");
  }

  // A name may come twice.
  async #extend() {
    const seconds = this.dice.int(1, 3);
    await this.#someTime();
    await this.call("extend", "PUT", `/extensions/x${seconds}`, { seconds });
  }

  async #signOff() {
    const { dice, b } = this,
      added = () => b.view.added_s ?? 0;
    while (this.#open) {
      await until(() => !this.#open || (b.view.phase === "voting" && b.view.time_left_s === 0), Infinity);
      const added_s = added();
      this.soldOut = true;
      await Promise.all(b.sales);
      await until(() => !this.#open, dice.pick([1500, 3000, 7000]));
      if (!this.#open) break;
      await this.#lastGift();
      await this.call("sign-off", "POST", "/sign-off", { added_s });
      await until(() => !this.#open || added() !== added_s, Infinity);
      this.soldOut = false;
    }
    this.soldOut = false;
  }

  // It mostly makes a tie, unless a vote is still on its way.
  async #lastGift() {
    const { play, b } = this;
    await play.insist(b, "GET", `battles/${b.id}`);
    const able = (id) => b.view.hosts.find((host) => host.id === id && !host.removed);
    const [first, second] = (b.view.teams ?? b.view.hosts)
      .map(({ id, hosts = [id], points }) => ({ points, host: hosts.map(able).find(Boolean) }))
      .filter((side) => side.host)
      .sort((x, y) => y.points - x.points);
    const points = first.points - second?.points + Number(this.dice.chance(0.2));
    if (points > 0) await play.httpVote(b, play.vote(b), second.host.number, points);
  }

  async #ban() {
    const { play, dice, chain } = this;
    await this.#someTime();
    const sub = dice.pick(play.rec.viewers.filter((v) => v.chain === chain.n && !v.to))?.name ?? `absent-${newId()}`;
    await this.call("ban", "PUT", `/bans/${sub}`);
    chain.banned.push(sub);
  }

  // With a new token, also in the battles that follow.
  async #tryBanned() {
    for (; this.#open; await sleep(1500))
      if (this.chain.banned.length) await this.play.voteAs(this.b, { sub: this.dice.pick(this.chain.banned) });
  }

  async #visit() {
    const { play, dice, b } = this,
      visit = newId(),
      sub = `visitor-${visit}`;
    await this.#someTime();
    for (const _ of range(dice.int(1, 4))) await play.voteAs(b, { sub, visit });
    if (dice.chance(0.3)) return;
    const body = dice.chance(0.5) ? { leaves: true } : { added_s: b.view.added_s ?? 0 };
    const reply = await play.insist(b, "POST", `battles/${b.id}/sign-off?visit=${visit}`, body, play.tokenOf(b, sub));
    reply.call.tooEarly = !body.leaves && reply.json?.time_left_s > 0;
  }
}
