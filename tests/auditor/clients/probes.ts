// Bad input, sent beside the load. Each has a documented refusal. Also the calls that only list things.
import { setTimeout as sleep } from "node:timers/promises";
import { type Battle, now, type Spec } from "../record.ts";
import { Focus, isTransient, layoutName, message, type Reader, type Segment, Type, type Writer } from "../wire.ts";
import { hostId } from "./backend.ts";
import { Link } from "./link.ts";
import { type Edge, freshId, type Reply, type Session } from "./session.ts";

function describe(type: number, reader: Reader) {
  if (type === Type.joinRefused || type === Type.switched) {
    reader.u16();
    return reader.code();
  }
  if (type === Type.joined || type === Type.feedStarted) return "ok";
  if (type !== Type.voteAnswers) return `message ${type}`;
  reader.varint();
  reader.u16();
  return reader.verdict();
}

/** Whether an answer, or the lack of one, tells the client to try again. */
export const isPassing = (got: string) =>
  isTransient(got) || ["closed connection", "silent", "idle", "retry", "no answer", "HTTP 503"].includes(got);

const ASIDE: number[] = [Type.ready, Type.receipt, Type.terms, Type.hold, Type.segment];

/** Sends messages on a new connection, and gives the answer to the last. */
export function askSocket(session: Session, edge: Edge, path: string, token: string, sent: Writer[]) {
  return new Promise<string>((lost) => {
    let left = sent.length;
    const link: Link = new Link(session, "probe", edge, path, token, {
      open: () => {
        link.allowSilence(2500);
        for (const each of sent) link.send(each);
      },
      message: (type, reader) => {
        if (ASIDE.includes(type)) return;
        const got = describe(type, reader);
        // A Switch behind a refused Join only shares its fate.
        if (got === "not_watching" && left > 1) return;
        if (--left === 0 || got !== "ok") link.drop(got);
      },
      lost,
    });
  });
}

/** Records the first lasting answer. */
export async function probeSocket(
  session: Session,
  what: string,
  expected: string,
  path: string,
  token: string,
  ...sent: Writer[]
) {
  let got = "no answer";
  for (const deadline = now() + session.patienceMs; now() < deadline; await sleep(200)) {
    got = await askSocket(session, session.nextEdge(), path, token, sent);
    if (!isPassing(got)) break;
  }
  session.record.add("probe", { what, expected, got });
}

export const join = (battle: string, focus: number, size = 0) =>
  message(Type.join).u16(1).id(battle).layout({ focus, size }).u8(0).u16(65535);

/** A running battle is listed once, across pages, and its edges are the fleet's. */
export async function probeDirectory(session: Session, battle: string) {
  const listed: string[] = [];
  let cursor = "";
  do {
    const page: { battles: Battle[]; cursor: string | null } | undefined = await session.demand(
      "GET",
      `battles?limit=2${cursor}`,
    );
    listed.push(...(page?.battles ?? []).map(({ id }) => id));
    cursor = page?.cursor ? `&cursor=${encodeURIComponent(page.cursor)}` : "";
  } while (cursor);
  session.record.add("probe", {
    what: "times listed",
    expected: "1",
    got: String(listed.filter((id) => id === battle).length),
  });
  const urls: string[] = (await session.demand("GET", `battles/${battle}/edges`))?.edges ?? [];
  const known = urls.length > 0 && urls.every((url) => session.knownUrls.has(url));
  session.record.add("probe", {
    what: "where to connect",
    expected: "known edges",
    got: known ? "known edges" : `[${urls}]`,
  });
}

/** HLS gives the same fragment that a viewer got, and a playlist with no gap. */
export async function probeHls(session: Session, battle: string, { layout, cut, fragment }: Segment) {
  const get = (path: string) => session.request("GET", `battles/${battle}/hls/${path}`, undefined, undefined, 100);
  const addresses = ({ data }: Reply) => data.toString().match(/^[^#\n].*/gm) ?? [];
  const entry = await get(`${layoutName(layout)}.m3u8`);
  if (entry.status !== 200) return;
  const [live] = addresses(entry);
  const [playlist, copy] = await Promise.all([get(`${live}`), get(`${live?.replace(/[^/]*$/, "")}${cut.index}.m4s`)]);
  if (copy.status === 200) {
    const got = copy.data.toString("base64") === fragment ? "the same" : "another";
    session.record.add("probe", { what: `HLS fragment ${cut.index}`, expected: "the same", got });
  }
  if (playlist.status !== 200) return;
  const first = Number(playlist.data.toString().match(/MEDIA-SEQUENCE:(\d+)/)?.[1]);
  const names = addresses(playlist);
  // Until an upgrade is finalized, the address leads to segments and not to bundles.
  const folder = live?.endsWith("/av.m3u8") ? "av/" : "";
  const expected = names.map((_, place) => `${folder}${first + place}.m4s`).join();
  session.record.add("probe", { what: "an HLS playlist", expected, got: names.join() });
}

export async function probeRefusals(session: Session, battle: string, spec: Spec) {
  const viewer = session.token({ role: "viewer", battle });
  const stranger = session.token({ role: "viewer", battle: freshId() });
  const forged = session.token({ role: "host", battle, sub: hostId(0) }, "not the secret");
  const unused: string = (await session.demand("POST", "battle-ids"))?.id;
  const path = `battles/${battle}`;
  const vote = { id: freshId(), host: hostId(0) };
  const seven = Array.from({ length: 7 }, (_, number) => ({ id: hostId(number) }));
  const switchTo = (focus: number) => message(Type.switch).u16(1).layout({ focus, size: 0 }).u16(0);

  const http = async (what: string, expected: string, ...request: Parameters<Session["request"]>) => {
    const { status, data } = await session.request(...request);
    const body = status === 200 ? {} : JSON.parse(data.toString());
    session.record.add("probe", {
      what,
      expected,
      got: `${status} ${body.error}${body.message ? "" : ", with no cause"}`,
    });
  };
  const watch = (what: string, expected: string, sent: Writer, token = viewer) =>
    probeSocket(session, what, expected, "watch", token, sent);

  await Promise.all([
    http("another body under one ID", "409 conflict", "PUT", path, { ...spec, reference: "another" }),
    http("broken JSON", "400 malformed", "PUT", `battles/${unused}`, "{"),
    http("seven hosts", "400 malformed", "PUT", `battles/${unused}`, { hosts: seven }),
    http("a battle never created", "404 unknown_battle", "GET", `battles/${unused}`),
    http("a wrong key", "401 unauthorized", "GET", path, undefined, "wrong"),
    http(
      "an expired token",
      "401 unauthorized",
      "GET",
      path,
      undefined,
      session.token({ role: "viewer", battle, exp: 1000 }),
    ),
    http("another battle's token", "403 forbidden", "POST", `${path}/votes`, vote, stranger),
    http("a viewer's close", "403 forbidden", "POST", `${path}/close`, undefined, viewer),
    http("a viewer's gift", "403 forbidden", "POST", `${path}/votes`, { ...vote, points: 5 }, viewer),
    http("a vote for nobody", "404 unknown_host", "POST", `${path}/votes`, { ...vote, host: "nobody" }),
    http("a short vote ID", "400 malformed", "POST", `${path}/votes`, { ...vote, id: "abc" }),
    http("a layout that does not exist", "404 unknown_layout", "GET", `${path}/segments/seat9.portrait0/newest`),
    http("a size that is not allowed", "404 unknown_layout", "GET", `${path}/segments/grid.landscape3/newest`),
    http("an unknown key", "400 malformed", "POST", `${path}/votes`, { ...vote, weight: 2 }),
    http("a gift of nothing", "400 malformed", "POST", `${path}/votes`, { ...vote, points: 0 }),
    http("a gift over 32 bits", "400 malformed", "POST", `${path}/votes`, { ...vote, points: 2 ** 32 }),
    http("a host ID of 129 bytes", "400 malformed", "PUT", `battles/${unused}`, {
      hosts: [{ id: "a" }, { id: "b".repeat(129) }],
    }),
    http(
      "a token with no expiry",
      "401 unauthorized",
      "GET",
      path,
      undefined,
      session.token({ role: "viewer", battle, exp: undefined }),
    ),
    http("an unknown address", "404 not_found", "GET", "nothing"),
    watch("a Join that is cut short", "malformed", message(Type.join).u8(0)),
    watch("a Join of a seat never used", "unknown_layout", join(battle, 6)),
    watch("a Join of a size that is not allowed", "unknown_layout", join(battle, 0, 7)),
    watch("a message of 257 bytes", "too_large", message(Type.join).raw(Buffer.alloc(256))),
    probeSocket(session, "bulk votes with a viewer's token", "HTTP 403", "votes", viewer, message(Type.bulkVotes)),
    probeSocket(
      session,
      "a feed with a viewer's token",
      "HTTP 403",
      "feed",
      viewer,
      message(Type.startFeed).id(battle),
    ),
    watch("a Join with another battle's token", "forbidden", join(battle, 0), stranger),
    watch(
      "a Join of a battle never created",
      "unknown_battle",
      join(unused, 0),
      session.token({ role: "viewer", battle: unused }),
    ),
    watch("a Switch with no run", "not_watching", switchTo(0)),
    watch("a Join that names the bridge", "unknown_layout", join(battle, Focus.bridge)),
    probeSocket(
      session,
      "a Switch to the bridge",
      "unknown_layout",
      "watch",
      viewer,
      join(battle, 0),
      switchTo(Focus.bridge),
    ),
    watch("a Vote for nobody", "unknown_host", message(Type.vote).u16(1).id(battle).id(vote.id).u8(31)),
    watch("Votes with more than they hold", "malformed", message(Type.votes).varint(2 ** 40)),
    probeSocket(session, "a feed with a forged token", "HTTP 401", "feed", forged, message(Type.startFeed).id(battle)),
  ]);
}
