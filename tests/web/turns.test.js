// Browsers put off new WebSockets after many failures. A voter must still go round its edges at the pace that a close
// allows for.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isolate } from "../bugs/lab/process.mjs";
import { Cluster } from "../support/cluster.js";
import { newPage, openPhone } from "./browser.js";
import { Link } from "./link.js";

isolate();

const PHONES = 4;
// Enough for twenty turns.
const DARK_MS = 15_000;
const CLOSE_WAITS_MS = 4500;

const cluster = new Cluster();
let link;
let browser;

before(async () => {
  link = await Link.open();
  await cluster.start("--edges", "5", "--cell-size", "1");
  ({ browser } = await openPhone());
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

/** Runs in the page, until its first picture. */
async function watch({ edges, token, battle }) {
  const { Viewer } = await import("/player/client/index.js");
  await new Promise((segment) => {
    window.viewer = new Viewer(edges, token, { segment });
    window.viewer.join(battle, { focus: 0, size: 0 });
  });
}

test("after a long outage, votes find the one edge of five that comes back", async (t) => {
  const { edges } = cluster;
  const battle = await cluster.create(["Amber", "Blue"]);
  const pages = [];
  for (let number = 0; number < PHONES; number++) {
    const page = await newPage(browser);
    await page.goto(`${edges[0]}/player/`);
    await page.evaluate(watch, { edges, battle, token: cluster.token({ role: "viewer", battle, sub: `${number}` }) });
    pages.push(page);
  }
  await link.impair("dark", edges);
  const answers = pages.map(async (page) => {
    const { verdict } = await page.evaluate(
      (id) => window.viewer.vote(id, 0, crypto.randomUUID().replaceAll("-", "")),
      battle,
    );
    return { verdict, at: performance.now() };
  });
  await sleep(DARK_MS);
  await link.heal(edges.slice(-1));
  const healedAt = performance.now();
  for (const { verdict, at } of await Promise.all(answers)) {
    t.diagnostic(`answered after ${Math.round(at - healedAt)} ms`);
    assert.equal(verdict, "counted");
    assert.ok(at - healedAt < CLOSE_WAITS_MS);
  }
});
