#!/usr/bin/env node
// In each battle one voter, or its other device, is heard to the end, and the voter goes on. Its link fails 2 s before
// zero, and it taps once more. The result must state it as unheard. CONTROL=1 leaves out what cleared it.
import { client, main, newId, now, range, request, Socket, sleep } from "./lab.mjs";

main({}, async ({ cluster, create, finalOf, control }) => {
  const { Viewer } = await client();
  const overHttp = (id, token, from, query = `?visit=${newId()}`) => {
    const ask = (method, what, body, edge = 0) =>
      request(`${cluster.urls[edge]}/v1/battles/${id}/${what}${query}`, { method, token, body, from, ms: 1000 });
    return {
      async signOff() {
        if (control) return;
        const { status } = await ask("POST", "sign-off");
        if (status !== (query ? 200 : 400)) throw new Error(`a sign-off with the query "${query}" got ${status}`);
      },
      open: (edge) => ask("GET", "hls/seat0.portrait1.m3u8", undefined, edge),
      async vote(edge) {
        for (const body = { id: newId(), host: "ana" }; ; await sleep(200)) {
          const { status, json } = await ask("POST", "votes", body, edge);
          if (status === 200) return json;
        }
      },
    };
  };
  // Each gives the function that taps.
  const twoDevices = (query) => async (id, token, address) => {
    const [phone, tablet] = [address, "127.3.1.1"].map((from) => overHttp(id, token, from, query));
    // Without a visit, only an enrolled voter may vote.
    if (query === "") await phone.open();
    await phone.vote();
    await tablet.vote();
    await tablet.signOff();
    return phone.vote;
  };
  const stories = {
    "signs off on another device": twoDevices(),
    "signs off on another device, and names no visits": twoDevices(""),
    async "signs off and votes again"(id, token, address) {
      const { vote, signOff } = overHttp(id, token, address);
      await vote();
      await signOff();
      await sleep(1000);
      await vote();
      return vote;
    },
    async "signs off and opens HLS at another edge"(id, token, address) {
      const { vote, open, signOff } = overHttp(id, token, address);
      await open(0);
      await signOff();
      await sleep(1000);
      await open(1);
      return vote;
    },
    async "resumes after a going-away frame"(id, token, address) {
      let socket;
      Socket.owners.set(token, { address, open: (opened) => void (socket = opened) });
      const viewer = new Viewer(cluster.urls, token, {});
      viewer.join(id, { focus: 0, size: 0 });
      await sleep(2000);
      socket.send(control ? Buffer.of(3, 232) : Buffer.of(3, 233), 8);
      await sleep(2000);
      await viewer.vote(id, 0);
      return () => viewer.vote(id, 0);
    },
  };
  const results = await Promise.all(
    Object.entries(stories).map(async ([name, story], n) => {
      const { id, created_ms } = await create({ voting_s: 10, result_s: 30, media: { codec: "h264" } }),
        address = `127.3.0.${n + 1}`;
      for (const i of range(3))
        new Viewer(cluster.urls, cluster.viewerToken(id, `w${i}`), {}).join(id, {
          focus: 0,
          size: 0,
        });
      const tap = await story(id, cluster.viewerToken(id, "v"), address);
      await sleep(created_ms + 8000 - now());
      const heal = await cluster.fail("dark", [{ address }]),
        last = tap(),
        { outcome, unheard_voters: unheard } = await finalOf(id);
      await heal();
      const { verdict } = await last;
      return [verdict === "counted" || unheard > 0, `one who ${name}: ${verdict}, ${outcome}, ${unheard} unheard`];
    }),
  );
  return [results.every(([held]) => held), results.map(([, saw]) => saw).join("; ")];
});
