// An audience that uses HTTP through the proxy of a cluster from lab.mjs.
import { newId, request, sleep, until } from "./lab.mjs";

export const VIEWERS = "127.3.0.1";

export function overHttp({ cluster, finalOf }, battle) {
  const tokenOf = (n) => cluster.viewerToken(battle.id, `v${n}`);
  const visits = newId();
  const queryOf = (n) => `?visit=${visits}${n}`;
  const urlOf = (n, what, edge = n) =>
    `${cluster.urls[edge % cluster.urls.length]}/v1/battles/${battle.id}/${what}${queryOf(n)}`;
  let polls = 0;
  return {
    // Viewer n sends one vote to the edges in turn, until it has a verdict.
    async vote(n) {
      const options = {
        method: "POST",
        token: tokenOf(n),
        body: { id: newId(), host: "ana" },
        ms: 1000,
        from: VIEWERS,
      };
      for (let turn = 0; ; await sleep(200)) {
        const { status, json } = await request(urlOf(n, "votes", turn++), options);
        if (status === 200) return json.verdict;
      }
    },
    signOff: (n) =>
      until(async () => {
        const options = { method: "POST", token: tokenOf(n), body: { leaves: true }, ms: 1000, from: VIEWERS };
        return (await request(urlOf(n, "sign-off"), options)).status === 200;
      }, 30000),
    // Viewer n's player reloads its media playlist each second.
    async play(n, from = VIEWERS) {
      const token = tokenOf(n),
        get = (url) => request(url, { token, ms: 1000, from }),
        master = urlOf(n, "hls/seat0.portrait1.m3u8");
      const { data } = await until(async () => {
        const reply = await get(master);
        return reply.status === 200 && reply;
      }, 8000);
      const media = new URL(
        `${data}`.split("\n").find((line) => line && line[0] !== "#"),
        master,
      ).href;
      for (; ; await sleep(1000)) if ((await get(media)).status === 200) polls++;
    },
    // Gives a story's result, for these timely votes. If so many voters are `unheard`, it must state just those.
    async judge(votes, zero, unheard) {
      const refused = (await Promise.all(votes)).filter((verdict) => verdict === "closed").length;
      const final = await finalOf(battle.id);
      return [
        unheard === undefined ? refused === 0 || final.outcome !== "exact" : final.unheard_voters === unheard,
        `closed ${(final.closed_ms - zero) / 1000} s after zero; ${refused} of ${votes.length} timely votes were answered closed, and the final is ${final.outcome} with ${final.unheard_voters} unheard (${polls} playlists)`,
      ];
    },
  };
}
