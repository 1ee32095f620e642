#!/usr/bin/env node
// A stage member is away (KIND=dark, kill or pause) while 30-day-old results are dropped and their IDs are used again.
// Then it is back, but its link to the leader of log 0 comes 12 s later (LINK_S; 0 heals all at once). CONTROL=1 keeps it there.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { main, newId, now, request, sleep, until } from "./lab.mjs";

const CLOCK = (file) => `#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec*); static volatile unsigned char* days;
int clock_gettime(clockid_t id, struct timespec* t) {
  if (!real) { days = mmap(0, 1, PROT_READ, MAP_SHARED, open("${file}", O_RDONLY), 0); real = dlsym(RTLD_NEXT, "clock_gettime"); }
  int r = real(id, t); if (id == CLOCK_REALTIME) t->tv_sec += 86400L * *days; return r; }`;

const settings = { keep_vote_ids_s: 2, cut_window_s: 3 };
main({ settings }, async ({ cluster, call, control }) => {
  const f = cluster.folder;
  fs.writeFileSync(`${f}/days`, Buffer.from([0]));
  fs.writeFileSync(`${f}/clock.c`, CLOCK(`${f}/days`));
  execFileSync("cc", ["-shared", "-fPIC", "-o", `${f}/clock.so`, `${f}/clock.c`]);
  process.env.LD_PRELOAD = `${f}/clock.so`; // All nodes share one wall clock, which this script can advance.
  await cluster.stop(cluster.nodes, "SIGKILL");
  for (const node of cluster.nodes) cluster.start(node);
  for (const node of cluster.nodes) await until(() => cluster.ready(node), 30000);
  await sleep(4000);

  const stages = cluster.all("stage"),
    ids = [];
  while (ids.length < 12) ids.push((await call("POST", "battle-ids")).id);
  const play = (result_s) =>
    Promise.all(
      ids.map(async (id) => {
        const gift = { id: newId(), host: "ana", points: 100 };
        await call("PUT", `battles/${id}`, { hosts: [{ id: "ana" }, { id: "bo" }], result_s });
        if (!/counted/.test((await call("POST", `battles/${id}/votes`, gift)).verdict)) throw new Error("no gift");
        await call("POST", `battles/${id}/close`);
        await until(async () => (await call("GET", `battles/${id}/gifts/${gift.id}`)).counted, 10000);
        return gift;
      }),
    );
  const retired = () => until(async () => (await cluster.metric(stages, "stage_battles")) === 0, 30000, 500);
  const old = await play(0);
  await retired();
  await sleep(15000); // Nothing of them is left in any memory.

  const away = stages[2],
    heal = control ? () => {} : await cluster.fail(process.env.KIND ?? "dark", [away]);
  await sleep(2000);
  fs.writeFileSync(`${f}/days`, Buffer.from([31]), { flag: "r+" });
  for (const id of ids)
    if (!(await until(async () => (await call("GET", `battles/${id}`)).error === "unknown_battle", 30000)))
      throw new Error("the result was not dropped");
  const gifts = await play(process.env.RETIRED ? 0 : 600);
  if (process.env.RETIRED) await sleep(10000);
  await sleep(3000);
  // Its link to one of the two others comes back a little later.
  const late = !control && process.env.LINK_S !== "0" && (await cluster.fail("split", [away], { others: [stages[1]] }));
  await heal();
  if (late) sleep(Number(process.env.LINK_S ?? 12) * 1000).then(late);

  const wrong = new Map();
  for (const start = now(), all = []; !all.length; ) {
    await sleep(500);
    const round = (now() - start) / 1000;
    if (round > Number(process.env.READ_S ?? 25)) all.push(true);
    await Promise.all(
      ids.map(async (id, n) => {
        const ask = (path, more) =>
          request(`${cluster.urls[0]}/v1/battles/${id}/${path}`, { token: cluster.key, ...more });
        const list = (await ask("gifts")).json,
          verdict = (await ask("votes", { method: "POST", body: gifts[n] })).json?.verdict;
        const note = (what) =>
          wrong.set(what, (wrong.get(what) ?? new Set()).add(id)) && process.env.V && console.log(round, id, what);
        if (list?.gifts?.some((gift) => gift.id === old[n].id)) note("listed the dropped battle's gift");
        else if (list?.gifts ? list.gifts[0]?.id !== gifts[n].id : list?.error === "out_of_window")
          note("lost its list");
        if (verdict && verdict !== "already_counted") note(`answered ${verdict} to its counted gift`);
        if (all.length && !list?.gifts) note(`still answered ${list?.error} at the end`);
      }),
    );
  }
  const ready = await cluster.admin(away, "/readyz");
  const seen = [...wrong].map(([what, some]) => `${some.size} ${what}`).join(", ");
  return [
    !seen && ready.status === 200,
    `of 12 new battles, ${seen || "all had their gifts"}. ${away.name}: ${String(ready.data).trim()}`,
  ];
});
