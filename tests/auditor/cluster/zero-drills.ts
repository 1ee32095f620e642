// Edges that fail, and links that lag, just as a countdown reaches zero.
import { setTimeout as sleep } from "node:timers/promises";
import type { Contest } from "../clients/contest.ts";
import { strike } from "./faults.ts";
import { DelayLine } from "./lag.ts";
import type { Node } from "./node.ts";
import { type Drill, LAGS_MS, named, type Scene } from "./scene.ts";

/** A node that flaps is paused for the first, and runs for the second. */
const [FLAP_MS, BREATH_MS] = [1300, 100];
/** Far more than rationed doors admit during a grace. */
const CROWD = 400;

/** It does not wait for the victims to be ready in between. */
async function flap(victims: Node[], untilDone: Promise<unknown>) {
  let done = false;
  untilDone.then(() => (done = true));
  while (!done) {
    await Promise.all(victims.map((node) => node.harm("pause")));
    await sleep(FLAP_MS);
    await Promise.all(victims.map((node) => node.heal()));
    await sleep(BREATH_MS);
    for (const { name, record } of victims) record.add("ready", { node: name, ready: true });
  }
}

/** The busiest edge fails between 2 s before zero and 4 s after it, until the close. */
const edgeFails =
  (action: "pause" | "kill" | "cut" | "flap"): Drill =>
  (scene) =>
    scene.play({ ending: "timer", lagsMs: LAGS_MS }, async ([contest]) => {
      const victims = [await scene.busiestOf("edge", contest)];
      await scene.sleepUntil(contest.zeroAt + scene.random.between(-2000, 4000));
      if (action === "flap") await flap(victims, Promise.race([contest.closes(), sleep(scene.outageMs)]));
      else await strike(scene.session, { victims, action }, () => contest.closes());
      await scene.recover();
    });

/** TCP's back-off then outlasts the repair. Nobody taps, since an unanswered tap would make a viewer move. */
const allEdgesCut: Drill = (scene) =>
  scene.play({ ending: "timer" }, async ([contest], viewers) => {
    for (const viewer of viewers) viewer.taps = false;
    await scene.sleepUntil(contest.zeroAt - 500);
    await strike(scene.session, { victims: scene.fleet.ofRole("edge"), action: "cut", outage: "edge" }, 7000);
    await scene.recover();
  });

/** Three idle edges flap, which may make the healthy ones ration their doors, and then the crowd's edge freezes. */
const fullDoors: Drill = (scene) => {
  const [frozen, ...others] = scene.random.shuffled(scene.fleet.ofRole("edge"));
  const seats = [...Array<Node>(8).fill(frozen), ...others.slice(3)].map(scene.edgeOf);
  return scene.play({ battles: 1, viewers: CROWD, seats, ending: "timer", votingS: 12 }, async ([contest]) => {
    await scene.sleepUntil(contest.zeroAt - 6000);
    const flapping = flap(others.slice(0, 3), sleep(16_000));
    await scene.sleepUntil(contest.zeroAt - 1500);
    await strike(scene.session, { victims: [frozen], action: "pause" }, () => flapping);
    await scene.recover();
  });
};

/** The back end sends 3,000 votes a second until zero. */
async function finale(scene: Scene, contest: Contest) {
  const batches = [];
  for (let at = contest.zeroAt - 4000; at < contest.zeroAt; at += 100) {
    await scene.sleepUntil(at);
    batches.push(contest.burst(300));
  }
  await Promise.all(batches);
}

/** For 1 to 3 s of a finale, every byte between nodes takes 150 to 500 ms longer. */
const laggingFinale: Drill = async (scene) => {
  const { fleet, random } = scene;
  const line = await DelayLine.open(fleet);
  await scene.play({ ending: "timer", votingS: 8, lagsMs: LAGS_MS }, async ([contest]) => {
    const voting = finale(scene, contest);
    await scene.sleepUntil(contest.zeroAt + random.between(-3000, 500));
    await line.lag(random.between(150, 500), random.between(1000, 3000));
    await voting;
  });
  await line.close();
};

export const ZERO_DRILLS: Record<string, Drill> = {
  ...named(["pause", "kill", "cut", "flap"] as const, (action) => [`zero-edge-${action}`, edgeFails(action)]),
  "zero-all-cut": allEdgesCut,
  "zero-doors": fullDoors,
  "zero-lag": laggingFinale,
};
