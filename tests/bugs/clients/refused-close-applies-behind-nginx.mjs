#!/usr/bin/env tests/bugs/clients/in-namespace
// Behind the nginx recipe, one edge of two is paused. Battles that do not exist yet are closed, ended or taken down, each with one call. Then they
// are created, and the edge wakes. Those whose call was refused must be voting. CONTROL=1: no edge is paused.
import { Cluster, control, main, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

main(async () => {
  const cluster = await Cluster.up({ url: ({ name }) => `${PROXY}/${name}` });
  await startRecipe(cluster);
  const battles = await Promise.all(Array.from({ length: 24 }, () => cluster.mint()));
  const paused = control ? [] : cluster.all("edge").slice(1);
  cluster.signal(paused, "SIGSTOP");
  const errors = await Promise.all(
    battles.map(async (battle, number) => {
      const answer = await fetch(`${PROXY}/v1/battles/${battle}/${["close", "end", "take-down"][number % 3]}`, {
        method: "POST",
        headers: { Authorization: `Bearer ${cluster.key}` },
      });
      return (await answer.json()).error;
    }),
  );
  const refused = battles.filter((_, number) => errors[number] === "unknown_battle");
  if (refused.length === 0) return [false, `none was refused: ${errors}`];
  for (const battle of refused) await cluster.create({}, battle);
  cluster.signal(paused, "SIGCONT");
  await sleep(3000);
  const reads = await Promise.all(refused.map((battle) => cluster.call("GET", `battles/${battle}`)));
  const over = reads.filter(({ phase }) => phase !== "voting").length;
  return [over === 0, `${over} of the ${refused.length} battles whose call was refused are over`];
});
