#!/usr/bin/env node
// 18 HLS viewers vote at the start, watch on, and vote again 1 s before zero. No client reaches the proxy from 2 s before
// zero, for 10 s. CONTROL=1 leaves the outage out. LATELY=1 has the first votes 8 s before zero, and not 22 s.
// KNOWN BUG: [1-9][0-9]* of 18 timely votes were answered closed, and the final is exact
import("./lab.mjs").then(({ main, newId, now, range, request, sleep, until }) =>
  main({ machines: 3, size: 3, stages: 1, tallies: 1, proxy: true }, async ({ cluster, call, create, control }) => {
    const tokenOf = (battle, n) => cluster.token({ role: "viewer", battle: battle.id, sub: `v${n}` });
    const vote = async (battle, token, id = newId()) => {
      for (let turn = 0; ; await sleep(200)) {
        const { status, json } = await request(`${cluster.urls[turn++ % 3]}/v1/battles/${battle.id}/votes`, {
          method: "POST",
          token,
          body: { id, host: "ana" },
          ms: 1000,
          from: "127.3.0.1",
        });
        if (status === 200) return json.verdict;
      }
    };
    let polls = 0;
    // A player: it reloads its media playlist each second while `on()`.
    const play = async (battle, n, on) => {
      const token = tokenOf(battle, n),
        get = (url) => request(url, { token, ms: 1000, from: "127.3.0.1" });
      const master = `${cluster.urls[n % 3]}/v1/battles/${battle.id}/hls/seat0.portrait1.m3u8`;
      const { data } = await until(async () => {
        const r = await get(master);
        return r.status === 200 && r;
      }, 8000);
      const media = new URL(
        `${data}`.split("\n").find((line) => line && line[0] !== "#"),
        master,
      ).href;
      for (; on(); await sleep(1000)) if ((await get(media)).status === 200) polls++;
    };
    const finalOf = (battle) =>
      until(
        async () => {
          const read = await call("GET", `battles/${battle.id}`);
          return read.outcome !== "pending" && read;
        },
        100000,
        500,
      );
    const battle = await create({ voting_s: 24, result_s: 30, media: { codec: "h264" } }),
      zero = battle.created_ms + 24000;
    const all = () => Promise.all(range(18).map((n) => vote(battle, tokenOf(battle, n))));
    for (const n of range(18)) play(battle, n, () => true);
    await sleep(zero - (process.env.LATELY ? 8000 : 22000) - now());
    await all();
    await sleep(zero - 2000 - now());
    const heal = control ? () => {} : await cluster.firewall(["tcp dport 8000 drop", "tcp sport 8000 drop"]);
    await sleep(zero - 1000 - now());
    const last = all();
    await sleep(9000);
    await heal();
    const refused = (await last).filter((verdict) => verdict === "closed").length,
      final = await finalOf(battle);
    return [
      refused === 0 || final.outcome !== "exact",
      `closed ${(final.closed_ms - zero) / 1000} s after zero; ${refused} of 18 timely votes were answered closed, and the final is ${final.outcome} (${polls} playlists)`,
    ];
  }),
);
