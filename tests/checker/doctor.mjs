// node doctor.mjs RECORD: shows that the checks can fail. Each edit to a kept record of `calm`, or of `matches` without faults, must trip the check named beside it.
import fs from "node:fs";
import v8 from "node:v8";
import { check } from "./check.mjs";

const bytes = fs.readFileSync(process.argv[2]),
  counted = (v) =>
    v.answers[0]?.[1] === "counted" && v.sends.every((s) => s[1] === v.sends[0][1] && s[2] === v.sends[0][2]);
const free = (r) => r.votes.filter((v) => counted(v) && !v.sends[0][2]),
  gift = (r) => r.votes.find((v) => counted(v) && v.sends[0][2] > 1);
const run = (r) => r.viewers.flatMap((v) => v.runs).find((run) => run.segments.length > 20),
  late = (r) => r.segments.find((s) => s.index > 8 && s.counts[0] > 5 && s.layout >> 8 === 1);
const OF_CALM = [
  [
    "a `closed`",
    (r) => {
      const v = free(r)[9];
      v.answers.at(-1)[1] = "closed";
    },
  ],
  [
    "no ID is `counted` again",
    (r) => {
      const v = free(r).find((v) => v.answers.at(-1)[4] > v.answers[0][0]);
      v.answers.at(-1)[1] = "counted";
    },
  ],
  [
    "an ID has one host",
    (r) => {
      free(r)[9].answers.at(-1)[2] ^= 1;
    },
  ],
  ["the final equals", (r) => r.votes.splice(r.votes.indexOf(free(r)[9]), 1)],
  [
    "the list has exactly",
    (r) => {
      const { b, id } = gift(r);
      r.battles[b].ledgers[0].gifts.find((g) => g[0] === id)[0] = id.replace(/.$/, id.endsWith("0") ? "1" : "0");
    },
  ],
  [
    "a timely",
    (r) => {
      for (const v of free(r)) if (v.viewer) for (const a of v.answers) a[1] = "closed";
    },
  ],
  [
    "`unheard_voters`",
    (r) => {
      for (const v of free(r)) if (v.viewer) for (const a of v.answers) a[1] = "closed";
      for (const v of r.views) v.unheard_voters = 0;
    },
  ],
  [
    "no vote first sent",
    (r) => {
      free(r)[9].sends[0][0] += 1e6;
    },
  ],
  [
    "no count falls",
    (r) => {
      const { b, index } = late(r);
      for (const s of r.segments) if (s.b === b && s.index === index) s.counts[0] = 0;
    },
  ],
  ["one (battle", (r) => r.segments.push({ ...late(r) })],
  [
    "each tile",
    (r) => {
      late(r).tiles[0][1] = 31;
    },
  ],
  ["each segment", (r) => run(r).segments.splice(10, 1)],
  [
    "~the bar",
    (r) => {
      r.pauses = [];
      for (const s of run(r).segments.slice(10)) s[0] += 4000;
    },
  ],
  [
    "~the bitrate cap, over 10 s",
    (r) => {
      for (const b of r.viewers[0].bytes) b[1] *= 1.3;
    },
  ],
  [
    "a call with a tag",
    (r) => {
      r.calls.find((c) => c.tag).status = 428;
    },
  ],
  [
    "412 only",
    (r) => {
      r.calls.find((c) => c.tag && c.path.endsWith("/next")).status = 412;
    },
  ],
  [
    "the winners never",
    (r) => {
      r.posts.find((p) => p.path === "/final").body.winners = ["nobody"];
    },
  ],
  [
    "the winners have",
    (r) => {
      for (const v of [...r.views, ...r.posts.map((p) => p.body)]) v.winners.pop();
    },
  ],
  [
    "each final",
    (r) => {
      r.posts = [];
    },
  ],
  [
    "a saved change stays",
    (r) => {
      for (const b of r.battles) for (const o of b.ops) if (o.what === "unblank") o.what = "blank";
    },
  ],
];
const views = (edit) => (r) => [...r.views, ...r.posts.map((p) => p.body)].forEach(edit),
  ops = (what, edit) => (r) => r.battles.flatMap((b) => b.ops.filter((o) => o.what === what)).forEach(edit),
  limits = (more) => (r) =>
    r.battles.filter((b) => b.spec?.free_votes_per_viewer).map((b) => (b.spec.free_votes_per_viewer += more));
const OF_MATCHES = [
  ["a team has", views((v) => v.teams && v.teams[0].points++)],
  ["the winners have", views((v) => v.teams && v.winners.splice(1))],
  ["a forfeit", views((v) => delete v.forfeit)],
  ["a battle starts once", ops("start", (o) => (o.t0 += 500))],
  ["the lobby shows", views((v) => v.started_ms && (v.started_ms += 1000))],
  ["no vote counts in the lobby", views((v) => v.started_ms && (v.started_ms += 1000))],
  ["an extension counts once", views((v) => v.extensions?.push(v.extensions[0]))],
  ["an extension is refused only", ops("extend", (o) => (o.status = 409))],
  ["`added_s`", views((v) => v.overtime && v.added_s++)],
  ["a tie brings overtime", views((v) => (v.overtime &&= false))],
  ["overtime only on a tie", (r) => r.segments.map((s) => (s.counts[0] += s.flags & 128 ? 0 : 1e9))],
  ["no more free votes", limits(-1)],
  ["`forbidden` only", limits(1)],
  ["a ban holds", ops("ban", (o) => (o.t1 = 0))],
  ["~a ban stops votes", ops("ban", (o) => (o.t1 -= 3000))],
  ["an exact close has awaited", ops("sign-off", (o) => (o.t0 += 3000))],
  ["no gift before the sign-off", ops("sign-off", (o) => (o.t0 += 3000))],
  ["`unheard_voters`", views((v) => (v.unheard_voters &&= 0))],
];
const EDITS = v8.deserialize(bytes).name === "matches" ? OF_MATCHES : OF_CALM;
const missed = EDITS.filter(([name, edit]) => {
  const record = v8.deserialize(bytes);
  edit(record);
  return !check(record, true).some((broken) => broken.startsWith(name));
});
console.log(
  `${EDITS.length - missed.length} of ${EDITS.length} edits tripped their check${missed.map(([name]) => `; not ${name}`).join("")}`,
);
process.exit(missed.length ? 1 : 0);
