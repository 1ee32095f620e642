// Bad input, sent beside the load. Each has a documented refusal. Also the calls that only list things.
import { setTimeout as sleep } from "node:timers/promises";
import { type Battle, now, type Spec } from "../record.ts";
import { isTransient, message, type Reader, Type, type Writer } from "../wire.ts";
import { hostId } from "./backend.ts";
import { Link } from "./link.ts";
import { freshId, PATIENCE_MS, type Session } from "./session.ts";

function describe(type: number, reader: Reader) {
  if (type === Type.joinRefused || type === Type.switched) {
    reader.u16();
    return reader.code();
  }
  if (type !== Type.voteAnswers) return `message ${type}`;
  reader.varint();
  reader.u16();
  return reader.verdict();
}

/** Records the first lasting answer to one message on a new connection. */
export async function probeSocket(
  session: Session,
  what: string,
  expected: string,
  path: string,
  token: string,
  sent: Writer,
) {
  let got = "no answer";
  for (const deadline = now() + PATIENCE_MS; now() < deadline; await sleep(200)) {
    got = await new Promise((lost) => {
      const link: Link = new Link(session, "probe", session.nextEdge(), path, token, {
        open: () => {
          link.allowSilence(2500);
          link.send(sent);
        },
        message: (type, reader) => type === Type.hold || link.drop(describe(type, reader)),
        lost,
      });
    });
    if (!isTransient(got) && !["closed", "silent", "idle", "retry", "HTTP 503"].includes(got)) break;
  }
  session.record.add("probe", { what, expected, got });
}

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
  const known = urls.length > 0 && urls.every((url) => session.edges.some((edge) => edge.url === url));
  session.record.add("probe", {
    what: "where to connect",
    expected: "known edges",
    got: known ? "known edges" : `[${urls}]`,
  });
}

export async function probeRefusals(session: Session, battle: string, spec: Spec) {
  const viewer = session.token({ role: "viewer", battle });
  const stranger = session.token({ role: "viewer", battle: freshId() });
  const forged = session.token({ role: "host", battle, sub: hostId(0) }, "not the secret");
  const unused: string = (await session.demand("POST", "battle-ids"))?.id;
  const path = `battles/${battle}`;
  const vote = { id: freshId(), host: hostId(0) };
  const seven = Array.from({ length: 7 }, (_, number) => ({ id: hostId(number) }));
  const join = (id: string, focus: number) =>
    message(Type.join).u16(1).id(id).layout({ focus, size: 0 }).u8(0).u16(65535);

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
    http("an unknown address", "404 not_found", "GET", "nothing"),
    watch("a Join that is cut short", "malformed", message(Type.join).u8(0)),
    watch("a Join of a seat never used", "unknown_layout", join(battle, 6)),
    watch("a Join with another battle's token", "forbidden", join(battle, 0), stranger),
    watch(
      "a Join of a battle never created",
      "unknown_battle",
      join(unused, 0),
      session.token({ role: "viewer", battle: unused }),
    ),
    watch("a Switch with no run", "not_watching", message(Type.switch).u16(1).layout({ focus: 0, size: 0 }).u16(0)),
    watch("a Vote for nobody", "unknown_host", message(Type.vote).u16(1).id(battle).id(vote.id).u8(31)),
    probeSocket(session, "a feed with a forged token", "HTTP 401", "feed", forged, message(Type.startFeed).id(battle)),
  ]);
}
