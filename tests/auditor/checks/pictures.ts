import { type Check, type Content, groupBy, type History, playsSeasons, same, synthetic } from "../history.ts";
import type { Entry } from "../record.ts";
import { bigSeats, Focus, formName, isBridge, NOBODY, Tile } from "../wire.ts";

const HELD_MS = 2000;
/** The docs give a chunk's answer no deadline, so this stands for "never". */
const ANSWER_MS = 8000;

export function frameCount(history: History, { battle, cut }: Content) {
  const { segment_ms, fps } = history.media(battle);
  const before = (index: number) => Math.floor((index * segment_ms * fps) / 1000);
  return before(cut.index + 1) - before(cut.index);
}

function seatsInOrder({ layout, cut }: Content) {
  if (isBridge({ layout })) return [];
  const occupied = [0, 1, 2, 3, 4, 5].filter((seat) => cut.seating[seat] !== NOBODY);
  const points = (seat: number) => cut.counts[cut.seating[seat]];
  const big =
    layout.focus === Focus.leader
      ? [...occupied].sort((a, b) => points(b) - points(a)).slice(0, 1)
      : bigSeats(layout.focus);
  return [...big, ...occupied.filter((seat) => !big.includes(seat))];
}

/** Each tile that has a picture, in index order, with the chunk that its first frame is from. */
function shownTiles(history: History) {
  const chunks = new Map<string, Entry<"chunk">>();
  for (const chunk of history.all("chunk"))
    for (const source of chunk.sources) chunks.set(`${chunk.battle} ${chunk.host} ${source}`, chunk);
  return [...history.contents.values()]
    .sort((a, b) => a.cut.index - b.cut.index)
    .flatMap(({ battle, cut, frames, at }) =>
      (frames[0]?.tiles ?? [])
        .map(({ host, state, source }, place) => ({
          battle,
          index: cut.index,
          at,
          host,
          state,
          sources: frames.map((frame) => frame.tiles[place]?.source),
          chunk: chunks.get(`${battle} ${host} ${source}`),
        }))
        .filter(({ state }) => state === Tile.live || state === Tile.held),
    );
}

const address = (each: Content | Entry<"copy">, index: number) => `${each.battle} ${formName(each)} ${index}`;

/** The check that all copies of each real segment, or of each bridge, agree. */
const agreement = (bridges: boolean): Check => ({
  run(history, expect) {
    const chosen = (each: Content | Entry<"copy">) => isBridge(each) === bridges;
    const contents = groupBy(history.all("content").filter(chosen), (content) => address(content, content.cut.index));
    const copies = groupBy(history.all("copy").filter(chosen), (copy) => address(copy, copy.index));
    for (const key of new Set([...contents.keys(), ...copies.keys()])) {
      const all = [...(contents.get(key) ?? []), ...(copies.get(key) ?? [])];
      const hashes = new Set(all.map(({ hash }) => hash));
      const mixers = new Set(copies.get(key)?.map(({ mixer }) => mixer));
      const right = hashes.size === 1 && contents.has(key);
      // Agreement counts only between two mixers.
      if (!right || mixers.size > 1)
        expect(right, all[all.length - 1].at, { key, hashes: [...hashes], mixers: [...mixers] });
    }
  },
});

export const pictureChecks: Record<string, Check> = {
  identical: agreement(false),
  bridge_identical: agreement(true),

  one_timeline: {
    run(history, expect) {
      for (const [key, [first, ...others]] of groupBy(
        history.contents.values(),
        ({ battle, cut }) => `${battle} ${cut.index}`,
      )) {
        for (const { cut, at } of others) expect(same(cut, first.cut), at, { key, cut, first: first.cut });
      }
    },
  },

  frames: {
    applies: synthetic,
    run(history, expect) {
      for (const content of history.contents.values()) {
        const { battle, layout, cut, frames, at } = content;
        const due = seatsInOrder(content).map((seat) => [seat, cut.seating[seat], cut.counts[cut.seating[seat]] ?? 0]);
        const wrong = frames.find(
          (frame) =>
            !frame.intact ||
            !same(frame.layout, layout) ||
            !same(
              frame.tiles.map(({ seat, host, points }) => [seat, host, points]),
              due,
            ) ||
            frame.tiles.some(
              ({ state, source }, place) =>
                state !== frames[0].tiles[place].state || (state > Tile.held && source !== "0/0"),
            ),
        );
        expect(!wrong && frames.length === (isBridge(content) ? 1 : frameCount(history, content)), at, {
          battle,
          layout,
          cut,
          frames: frames.length,
          wrong,
        });
      }
    },
  },

  tiles: {
    applies: synthetic,
    run(history, expect) {
      const newest = new Map<string, Entry<"chunk">>();
      const liveAt = new Map<unknown, number>();
      for (const tile of shownTiles(history)) {
        const { battle, index, host, state, sources, chunk, at } = tile;
        const sent = chunk?.flaw === "none" ? chunk.sources : [];
        const due = sources.map((_, k) =>
          sent.at(state === Tile.held ? -1 : Math.floor((k * sent.length) / sources.length)),
        );
        const before = newest.get(battle + host);
        if (state === Tile.live) liveAt.set(chunk, index);
        const heldMs = (index - (liveAt.get(chunk) ?? index)) * history.media(battle).segment_ms;
        expect(!!chunk && same(sources, due) && chunk.at >= (before?.at ?? 0) && heldMs <= HELD_MS, at, {
          ...tile,
          before,
          heldMs,
        });
        if (chunk) newest.set(battle + host, chunk);
      }
    },
  },

  chunk_answers: {
    applies: synthetic,
    run(history, expect) {
      const chunks = new Map(history.all("chunk").map((chunk) => [`${chunk.link} ${chunk.number}`, chunk]));
      for (const answer of history.all("chunkAnswer")) {
        const key = `${answer.link} ${answer.number}`;
        const flaw = chunks.get(key)?.flaw;
        chunks.delete(key);
        const right =
          flaw === "none"
            ? answer.code !== "bad_chunk"
            : flaw === "displaced"
              ? answer.code !== "ok"
              : answer.code === "bad_chunk";
        expect(!!flaw && right, answer.at, { answer, flaw });
      }
      for (const chunk of chunks.values()) {
        const { link, at } = chunk;
        const hadTime = history.elapsedMs(at, history.links.get(link)?.at(-1)?.at ?? at) > ANSWER_MS;
        if (hadTime && !history.inOutage(at, at + ANSWER_MS)) expect(false, at, { unanswered: chunk });
      }
    },
  },

  displaced: {
    applies: synthetic,
    exercised: playsSeasons,
    run(history, expect) {
      const shown = new Set(shownTiles(history).map(({ chunk }) => chunk));
      for (const chunk of history.all("chunk"))
        if (chunk.flaw === "displaced") expect(!shown.has(chunk), chunk.at, chunk);
      for (const { goodbye, link, at, client } of history.all("displaced")) {
        const excused =
          history.harmed(link, at - 5000, at) || (goodbye === "no Goodbye" && history.harmed("stage", at - 5000, at));
        expect(excused || ["displaced", "ended", "forbidden", "taken_down", "left"].includes(goodbye), at, {
          client,
          link,
          goodbye,
        });
      }
    },
  },
};
