// What a platform needs of Duelcast: its calls, tokens for its users, and the webhook's signature.
import { createHmac, timingSafeEqual } from "node:crypto";
import type { IncomingHttpHeaders } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

export interface Host {
  id: string;
  name: string;
  room: string;
}

/** The keys that this example reads. docs/openapi.json has them all. */
export interface Battle {
  id: string;
  reference: string;
  phase: "lobby" | "voting" | "counting" | "result" | "ended";
  outcome: "pending" | "exact" | "capped" | "forced" | "lost";
  /** The hosts' IDs, fixed with the final. A tie has several, and a lost result none. */
  winners: string[];
  /** Voters whose timely votes may be missing. It is null after a close by a call. */
  unheard_voters?: number | null;
  /** Unless it is true, gifts that were bought in time may be missing. */
  signed_off?: boolean;
  hosts: (Host & { removed: boolean; points?: number; free_points?: number; gift_points?: number })[];
  teams?: { id: string; name: string; hosts: string[]; points?: number }[];
  /** The IDs of the hosts who are on air. */
  feeding: string[];
  time_left_s: number;
  overtime?: boolean;
  forfeit?: string;
  usage: { peak_viewers: number; viewer_s: number; bytes: number };
}

/** What a result says of its `winners`. Pay without review only those who win. */
export function claimOf({ outcome, signed_off }: Battle): string {
  return outcome === "exact" && signed_off ? "wins" : "leads on the votes that counted";
}

/** `sub` is the user's ID. Her renewed tokens then belong to one voter, and other viewers' limits are their own. */
export type Claims = { role: "viewer" | "spectator" | "host"; room: string; sub: string };

export interface Gift {
  /** Store it with the payment. */
  id: string;
  host: string;
  points: number;
}

const ATTEMPTS_PER_WARNING = 40;
const ATTEMPTS_PER_LOOK = 4;
const MAX_WEBHOOK_AGE_S = 300;

export class Duelcast {
  private edge = 0;

  constructor(
    private readonly edges: string[],
    private readonly platformKey: string,
  ) {}

  async call<Answer>(method: string, path: string, body?: object, beforeRetry?: () => Promise<void>): Promise<Answer> {
    return JSON.parse(String(await this.callForBytes(method, path, body, beforeRetry)));
  }

  /**
   * Every call is safe to repeat, so it outlasts an outage by going round the edges. Later calls keep the edge.
   *
   * A call that could undo another is refused until it shows the battle's ETag, which the refusal brings. An attempt
   * that was given up has an older one, and so cannot undo a later call. Await each change before you make the next.
   */
  async callForBytes(method: string, path: string, body?: object, beforeRetry?: () => Promise<void>): Promise<Buffer> {
    const headers = new Headers({ Authorization: `Bearer ${this.platformKey}` });
    for (let attempt = 1; ; attempt++) {
      const edge = this.edge;
      // It outvotes an edge's clock that is far ahead.
      headers.set("Duelcast-Timestamp", String(Math.floor(Date.now() / 1000)));
      const { status, bytes, tag } = await fetch(`${this.edges[edge]}/v1/${path}`, {
        method,
        headers,
        body: JSON.stringify(body),
        // A gift must not spend its grace on a silent edge.
        signal: AbortSignal.timeout(attempt <= this.edges.length ? 1000 : 10_000),
      })
        .then(async (response) => ({
          status: response.status,
          bytes: Buffer.from(await response.arrayBuffer()),
          tag: response.headers.get("ETag"),
        }))
        .catch((error) => ({ status: 503, bytes: Buffer.from(String(error.cause ?? error)), tag: null }));
      if (status === 200) return bytes;
      if (tag && (status === 412 || status === 428)) {
        headers.set("If-Match", tag);
        continue;
      }
      if (status < 500 && status !== 429) throw new Error(`${method} ${path} failed: ${bytes}`, { cause: status });
      if (attempt % ATTEMPTS_PER_WARNING === 0) console.error(`${method} ${path} still fails: ${bytes}`);
      this.edge = (edge + 1) % this.edges.length;
      await Promise.all([sleep(250), attempt % ATTEMPTS_PER_LOOK === 0 && beforeRetry?.()]);
    }
  }

  /**
   * Gives the gift's fate, and so must be awaited before the sign-off. A gift whose host is still not seated at zero
   * would get no verdict until the close, so it is withdrawn. So is one that was refused, which makes sure of that.
   */
  async gift(battle: string, gift: Gift): Promise<"counted" | "refund" | "unknown"> {
    type Answer = { verdict: string; host: string | null; points: number | null };
    const needHost = async () => {
      const { hosts, time_left_s } = await this.call<Battle>("GET", `battles/${battle}`);
      if (time_left_s === 0 && !hosts.some(({ id }) => id === gift.host)) throw new Error("no host has this ID");
    };
    const { verdict, host, points } = await this.call<Answer>("POST", `battles/${battle}/votes`, gift, needHost).catch(
      () => this.call<Answer>("DELETE", `battles/${battle}/gifts/${gift.id}`),
    );
    if (verdict === "expired") return "unknown";
    // An ID counts only for the host and the points of its first use.
    return host === gift.host && points === gift.points ? "counted" : "refund";
  }

  /** With `after`, the battle is mixed on the machine to which its audience is connected already. */
  async mint(after?: string): Promise<string> {
    return (await this.call<{ id: string }>("POST", "battle-ids", { after })).id;
  }

  /** Gives the battle's ID. That is a new one if the cell of `id` has been drained since it was minted. */
  create(id: string, settings: object, after?: string): Promise<string> {
    return this.withLiveId(id, after, "this ID", (battle) => this.call("PUT", `battles/${battle}`, settings));
  }

  /** `subject` is what a refusal calls that ID. */
  private async withLiveId(
    first: string,
    after: string | undefined,
    subject: string,
    use: (id: string) => Promise<unknown>,
  ) {
    for (let id = first; ; id = await this.mint(after)) {
      try {
        await use(id);
        return id;
      } catch (error) {
        const { cause, message } = error as Error;
        if (cause !== 409 || !message.includes(`${subject} is draining`)) throw error;
      }
      await sleep(250);
    }
  }

  /** Gives the ID that it has named. That is a new one if the cell of `id` has been drained since it was minted. */
  nameNext(battle: string, id: string): Promise<string> {
    return this.withLiveId(id, battle, "`next`", (next) => this.call("PUT", `battles/${battle}/next`, { next }));
  }

  /** Start the next battle's clock only when this one has let its audience go. */
  untilEnded(battle: string): Promise<Battle> {
    return this.until(battle, ({ phase }) => phase === "ended");
  }

  async until(battle: string, holds: (read: Battle) => boolean): Promise<Battle> {
    for (;;) {
      const read = await this.call<Battle>("GET", `battles/${battle}`);
      if (holds(read)) return read;
      await sleep(250);
    }
  }
}

export function signToken(key: { id: string; secret: string }, claims: Claims, lifeS = 3600): string {
  const part = (value: object) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const iat = Math.floor(Date.now() / 1000);
  const signed = `${part({ alg: "HS256", typ: "JWT", kid: key.id })}.${part({ ...claims, iat, exp: iat + lifeS })}`;
  return `${signed}.${createHmac("sha256", key.secret).update(signed).digest("base64url")}`;
}

/** `body` must be the bytes as they arrived. */
export function isSigned(secret: string, headers: IncomingHttpHeaders, body: Buffer, nowMs = Date.now()): boolean {
  const timestamp = String(headers["duelcast-timestamp"]);
  const digest = createHmac("sha256", secret).update(`${timestamp}.`).update(body).digest("hex");
  const [shown, wanted] = [Buffer.from(String(headers["duelcast-signature"])), Buffer.from(`v1=${digest}`)];
  const recent = Math.abs(nowMs / 1000 - Number(timestamp)) <= MAX_WEBHOOK_AGE_S;
  return recent && shown.length === wanted.length && timingSafeEqual(shown, wanted);
}
