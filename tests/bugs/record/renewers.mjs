// Six battles have 70 viewers each at edge0, whose tokens expire while they watch. `disturb` acts 14 s before zero, and all then vote.
// Each battle's viewers have a thread. On one slow core they would all time out together, and dial again without end.
import { once } from "node:events";
import { Worker } from "node:worker_threads";
import { main, range, sleep, until } from "./lab.mjs";

export function renewers(disturb) {
  return main({ machines: 3, size: 3, stages: 1, tallies: 1 }, async ({ cluster, create, call, control }) => {
    const { urls, tokenKey } = cluster,
      count = Number(process.env.N ?? 70),
      workerData = { urls, tokenKey, count, firstLifeS: control ? 3600 : 7 },
      threads = range(6).map(() => new Worker(new URL("renewing-thread.mjs", import.meta.url), { workerData }));
    await Promise.all(threads.map((thread) => once(thread, "message")));
    const play = async (thread) => {
      const { id, created_ms } = await create({ voting_s: 28, result_s: 30 }),
        zero = created_ms + 28000;
      thread.postMessage({ id, zero });
      const [figures] = await once(thread, "message"),
        read = () => call("GET", `battles/${id}`, undefined, urls.slice(1)),
        final = await until(() => read().then((got) => got.outcome !== "pending" && got), 100000, 500);
      return { ...figures, outcome: final.outcome, after: (final.closed_ms - zero) / 1000 };
    };
    const resetConnections = () => {
      for (const thread of threads) thread.postMessage("reset");
    };
    const battles = threads.map(play);
    await sleep(14000);
    await disturb({ cluster, resetConnections });
    const results = await Promise.all(battles),
      total = (figure) => results.reduce((sum, result) => sum + result[figure], 0);
    return [
      results.every(({ outcome, after }) => outcome === "exact" && after < 12),
      `${total("back")} of ${6 * count} viewers voted before zero, ${total("renewed")} under a new token; the results are ${results.map(({ outcome, after }) => `${outcome} at ${after} s`).join(", ")}`,
    ];
  });
}
