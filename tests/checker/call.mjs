#!/usr/bin/env node
// node tests/checker/call.mjs [PROGRAM]. Two Chromiums talk while nodes fail and a moderator bars them. See README.md.
import { now, range, sleep } from "../bugs/lab/case.mjs";
import { fail } from "../bugs/lab/faults.mjs";
import { admin } from "../bugs/lab/node.mjs";
import { addNetworkCard, getting, recordCall } from "../bugs/pages/calling.mjs";
import { main, until } from "../bugs/pages/lab.mjs";
import { dice as diceOf } from "./util.mjs";

const HOSTS = ["ana", "bo"],
  seed = Number(process.env.SEED ?? 1),
  dice = diceOf(seed);
// What was on its way or in her listener's buffer is still played.
const BUFFER_MS = 500,
  CUT_OFF_MS = 3000,
  BACK_MS = 4000;

async function strike(nodes) {
  const node = dice.pick(nodes.filter(({ role }) => ["ingest", "stage", "edge"].includes(role))),
    kind = dice.pick(["SIGKILL", "SIGTERM", "SIGSTOP", "dark", "split"]),
    pid = (await admin(node, "/status", { ms: 5000 })).json.pid,
    others = nodes.filter(({ role }) => role === (node.role === "stage" ? "ingest" : "stage")),
    fault = { what: `${kind} ${node.name}`, from: now() };
  const heal = kind.startsWith("SIG") ? !process.kill(pid, kind) : await fail({ nodes }, kind, [node], { others });
  await sleep(dice.int(500, 5000));
  if (kind === "SIGSTOP") process.kill(pid, "SIGCONT");
  if (heal) await heal();
  await until(`${node.name} to be ready`, async () => (await admin(node, "/readyz")).status === 200);
  return { ...fault, to: now() };
}

main(
  async (lab) => {
    addNetworkCard();
    const id = await lab.create(["Ana", "Bo"], {
      media: { codec: "h264", fps: 4 },
      sizes: ["portrait0"],
      voting_s: 600,
    });
    const pages = [];
    for (const [n, sub] of HOSTS.entries()) {
      const token = lab.token({ role: "host", sub, room: `room${n}` });
      pages.push(await lab.open(await lab.browser(), "host", id, token, (page) => page.addInitScript(recordCall)));
      await pages[n].tap("#live");
    }
    for (const page of pages) await until("the call", async () => (await getting(page)) === "sound and picture");

    const start = now(),
      end = start + 1000 * Number(process.env.SECONDS_OF_LOAD ?? 90),
      faults = [],
      bars = [[], []];
    await Promise.all([
      (async () => {
        for (; now() < end && !process.env.CONTROL; await sleep(dice.int(2000, 7000)))
          faults.push(await strike(lab.fleet.node));
      })(),
      ...HOSTS.map(async (host, n) => {
        for (await sleep(dice.int(0, 5000)); now() < end; await sleep(dice.int(3000, 10000))) {
          const what = dice.pick(["mute", "blank"]),
            asked = now();
          await lab.call("POST", `battles/${id}/hosts/${host}/${what}`);
          const from = now();
          await sleep(dice.int(2000, 7000));
          const to = now();
          await lab.call("POST", `battles/${id}/hosts/${host}/un${what}`);
          bars[n].push({ what, asked, from, to, lifted: now() });
        }
      }),
    ]);
    await sleep(BACK_MS);

    const T = (t) => ((t - start) / 1000).toFixed(2),
      near = (from, to) => faults.filter((fault) => fault.from <= to && fault.to + BACK_MS >= from),
      tell = (from, to) => `[${near(from, to).map((f) => `${f.what} ${T(f.from)}-${T(f.to)}`)}]`,
      broken = [];
    let [latest, longest] = [0, 0];
    for (const n of range(2)) {
      const heard = [...(await pages[1 - n].evaluate(() => window.heardAt)).filter((at) => at > start), now()];
      for (const { what, from, to } of bars[n]) {
        const lateMs = Math.round((heard.findLast((at) => at < to) ?? from) - from);
        latest = Math.max(latest, lateMs);
        if (lateMs > BUFFER_MS + (near(from, from).length ? CUT_OFF_MS : 0))
          broken.push(`${HOSTS[n]} was heard ${lateMs} ms after her ${what} at ${T(from)} ${tell(from, to)}`);
      }
      // One node's fault excuses a silence only from its start, however long it lasts.
      for (const [place, to] of heard.entries()) {
        const from = heard[place - 1] ?? start,
          lifted = bars[n].filter(({ asked }) => asked <= to).map((bar) => bar.lifted),
          since = Math.max(from, ...lifted, ...faults.filter((fault) => fault.from <= to).map((fault) => fault.from));
        longest = Math.max(longest, Math.round(to - since));
        if (to - since > BACK_MS) broken.push(`${HOSTS[n]} was silent from ${T(from)} to ${T(to)} ${tell(from, to)}`);
      }
    }
    const { feeding } = await lab.read(id);
    if (feeding.length < 2) broken.push(`only [${feeding}] feed at the end`);
    for (const line of broken) console.log(`BROKEN ${line}`);
    return [
      !broken.length && !lab.errors.length,
      `call seed ${seed}: ${faults.length} faults, ${bars.flat().length} bars; a barred host was heard for ${latest} ms at most, and any other missed for ${longest} ms`,
    ];
  },
  ["--ingests", "2"],
);
