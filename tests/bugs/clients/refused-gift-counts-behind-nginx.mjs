#!/usr/bin/env tests/bugs/clients/in-namespace
// Behind the nginx recipe, one edge of two is paused. Gifts for the next battle come just before its creation, and so do viewers' votes
// for another battle's guest before her seating. Each is sent once. Then the edge wakes. None that was refused may be in a final,
// and no such gift may be refused at all.
// CONTROL=1: no edge is paused.
import { Cluster, control, hex, main, sleep } from "./lab.mjs";
import { PROXY, startRecipe } from "./nginx.mjs";

const EACH = 24;

main(async () => {
  const cluster = await Cluster.up({ url: ({ name }) => `${PROXY}/${name}` });
  await startRecipe(cluster);
  const [running, next] = [await cluster.create(), await cluster.mint()];
  const paused = control ? [] : cluster.all("edge").slice(1);
  cluster.signal(paused, "SIGSTOP");
  // Says of each whether it may count.
  const sendEach = (battle, refusal, credential, vote) =>
    Promise.all(
      Array.from({ length: EACH }, async (_, number) => {
        const answer = await fetch(`${PROXY}/v1/battles/${battle}/votes?visit=${hex()}`, {
          method: "POST",
          headers: { Authorization: `Bearer ${credential()}` },
          body: JSON.stringify({ id: hex(), ...vote(number) }),
        });
        const { error } = await answer.json();
        if (error !== refusal && (error !== "unavailable" || (control && refusal !== "unknown_battle")))
          throw new Error(`one was answered ${error}`);
        return error !== refusal;
      }),
    );
  const viewer = () => cluster.token({ role: "viewer", battle: running });
  const gift = (number) => ({ host: "ana", points: 2 ** number });
  const [gifts, votes] = await Promise.all([
    sendEach(next, "unknown_battle", () => cluster.key, gift),
    sendEach(running, "unknown_host", viewer, () => ({ host: "cy" })),
  ]);
  if (!votes.includes(false)) return [false, "the sound edge refuses nothing"];
  if (gifts.includes(false)) return [false, "a gift that could still count got a lasting refusal"];
  await cluster.create({}, next);
  await cluster.call("PUT", `battles/${running}/hosts/cy`);
  cluster.signal(paused, "SIGCONT");
  await sleep(3000);
  const gifted = (await cluster.final(next)).hosts[0].points;
  const voted = (await cluster.final(running)).hosts[2].points;
  const wrongGifts = gifts.filter((mayCount, number) => !mayCount && (gifted >> number) & 1).length;
  const wrongVotes = Math.max(voted - votes.filter(Boolean).length, 0);
  return [wrongGifts + wrongVotes === 0, `the finals have ${wrongGifts} refused gifts and ${wrongVotes} refused votes`];
});
