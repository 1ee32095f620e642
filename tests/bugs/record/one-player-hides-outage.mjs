#!/usr/bin/env node
// 18 HLS viewers vote 8 s and 1 s before zero. All are cut off from 2 s before zero, for 10 s. One more player, which
// never votes, is not. CONTROL=1 leaves that player out.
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
        get = (url) => request(url, { token, ms: 1000, from: n < 18 ? "127.3.0.1" : "127.3.0.2" });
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
    for (const n of range(control ? 18 : 19)) play(battle, n, () => true);
    await sleep(zero - 8000 - now());
    await all();
    await sleep(zero - 2000 - now());
    const heal = await cluster.firewall(["ip saddr 127.3.0.1 drop", "ip daddr 127.3.0.1 drop"]);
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
