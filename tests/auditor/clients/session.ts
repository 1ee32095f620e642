// What all clients share: the fleet's public side, the record, and HTTP.
import { createHash, createHmac, randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { readFleet } from "../fleet-file.ts";
import { Random } from "../random.ts";
import { type Ballot, type Battle, now, type Plan, type Recorder } from "../record.ts";
import { framed, readSegment, type Segment } from "../wire.ts";

export type Edge = { name: string; url: string };
export type Reply = { status: number; headers: Headers; data: Buffer };

/** What the auditor waits for anything, beyond an outage that it causes. */
export const PATIENCE_MS = 40_000;
const NO_REPLY: Reply = { status: 0, headers: new Headers(), data: Buffer.from('{"error": "no answer"}') };
export const freshId = () => randomBytes(16).toString("hex");

export class Session {
  edges: Edge[] = [];
  /** Of every edge that the fleet has had, with its name. */
  knownUrls = new Map<string, string>();
  platformKey;
  /** All that were asked for, and those whose timed close is still to come. */
  battles: string[] = [];
  timed = new Set<string>();
  /** The newest segments that viewers got, for the samples. */
  recent: { battle: string; segment: Segment }[] = [];
  #tokenKey;
  #numbers = 0;
  #turn = 0;
  #hashes = new Set<string>();
  /** By battle, the last ETag. */
  #tags = new Map<string, string>();

  constructor(
    readonly plan: Plan,
    readonly record: Recorder,
    readonly fleetPath: string,
  ) {
    const fleet = readFleet(fleetPath);
    this.platformKey = fleet.secrets.platform_keys[0];
    this.#tokenKey = fleet.secrets.token_keys[0];
    this.readEdges();
  }

  readEdges() {
    this.edges = readFleet(this.fleetPath)
      .node.filter((node) => node.role === "edge")
      .map((node) => ({
        name: node.name,
        url: node.url ?? `http://${node.client_address ?? node.address ?? "127.0.0.1"}:${node.client_port}`,
      }));
    for (const { url, name } of this.edges) this.knownUrls.set(url, name);
  }

  get patienceMs() {
    return PATIENCE_MS + this.plan.outageSeconds * 1000;
  }

  random = (name: string) => new Random(this.plan.seed, name);
  nextNumber = () => ++this.#numbers;
  nextEdge = () => this.edges[this.#turn++ % this.edges.length];
  edgeAfter = (edge: Edge) =>
    this.edges[(this.edges.findIndex(({ name }) => name === edge.name) + 1) % this.edges.length];

  token(claims: object, secret = this.#tokenKey.secret) {
    const parts = [
      { alg: "HS256", kid: this.#tokenKey.id },
      { exp: Math.floor(now() / 1000) + 86_400, ...claims },
    ];
    const text = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    return `${text}.${createHmac("sha256", secret).update(text).digest("base64url")}`;
  }

  /** Records a segment's content the first time that these bytes are seen. */
  keep(battle: string, data: Buffer) {
    const hash = createHash("sha256").update(battle).update(data).digest("base64url").slice(0, 20);
    if (!this.#hashes.has(hash)) {
      this.#hashes.add(hash);
      const segment = readSegment(data, this.plan.codec);
      this.record.add("content", { battle, hash, bytes: framed(data.length), ...segment });
      this.recent = [...this.recent.slice(-200), { battle, segment }];
    }
    return hash;
  }

  /** Records a choice that is about to be sent. It is then repeated until it has a verdict. */
  cast(choice: Omit<Ballot, "ballot">, via: string, countdownMs?: number): Ballot {
    const ballot = { ...choice, ballot: this.nextNumber() };
    this.record.add("vote", { ...ballot, via, countdownMs });
    return ballot;
  }

  /** One attempt. The status is 0 if the edge gave no answer. */
  requestAt(edge: Edge, method: string, path: string, body?: object | string, credential = this.platformKey) {
    const battle = path.split("/")[1];
    const tag = this.#tags.get(battle);
    return fetch(`${edge.url}/v1/${path}`, {
      method,
      headers: {
        Authorization: `Bearer ${credential}`,
        "Content-Type": "application/json",
        ...(tag && { "If-Match": tag }),
      },
      body: typeof body === "object" ? JSON.stringify(body) : body,
      signal: AbortSignal.timeout(2000),
    })
      .then(async (got) => {
        const etag = got.headers.get("ETag");
        if (etag && !path.includes("/hls/")) this.#tags.set(battle, etag);
        return { status: got.status, headers: got.headers, data: Buffer.from(await got.arrayBuffer()) };
      })
      .catch(() => NO_REPLY);
  }

  /** Goes round the edges until one gives a lasting answer. A 412 has brought a newer tag. The status is 0 if none did. */
  async request(
    method: string,
    path: string,
    body?: object | string,
    credential = this.platformKey,
    patienceMs = this.patienceMs,
  ): Promise<Reply> {
    const deadline = now() + patienceMs;
    for (let edge = this.nextEdge(); now() < deadline; edge = this.edgeAfter(edge)) {
      const reply = await this.requestAt(edge, method, path, body, credential);
      if (![0, 412, 429, 503, 504].includes(reply.status)) return reply;
      await sleep(150);
    }
    return NO_REPLY;
  }

  /** A request that must be answered 200. */
  async demand(...request: Parameters<Session["request"]>) {
    const { status, data } = await this.request(...request);
    if (status === 200) return JSON.parse(data.toString());
    this.record.add("failure", { what: `${request[0]} ${request[1]}: ${status} ${data}` });
  }

  /** A call that is answered with the battle. */
  async call(
    call: string,
    method: string,
    battle: string,
    rest: { path?: string; body?: object; host?: string; token?: string } = {},
  ) {
    const sentAt = now();
    const body: Battle | undefined = await this.demand(
      method,
      `battles/${battle}${rest.path ?? ""}`,
      rest.body,
      rest.token,
    );
    if (body) this.record.add("answer", { call, battle, host: rest.host, sentAt, body });
    return body;
  }
}

/** Whether `done` came true in time. */
export async function until(done: () => unknown, limitMs = PATIENCE_MS, everyMs = 50) {
  for (const deadline = now() + limitMs; now() < deadline; await sleep(everyMs)) if (await done()) return true;
  return false;
}
