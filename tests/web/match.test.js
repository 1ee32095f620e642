// A match of two teams in the web player, from its lobby through overtime to its rematch.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Cluster } from "../support/cluster.js";
import { openPhone } from "./browser.js";

const NAMES = ["Ana", "Bo", "Cy", "Di"];
const MATCH = {
  start: "manual",
  teams: [
    { id: "red", name: "Red", hosts: ["host0", "host2"] },
    { id: "blue", name: "Blue", hosts: ["host1", "host3"] },
  ],
  voting_s: 3,
  overtime_s: 5,
  result_s: 2,
  free_votes_per_viewer: 2,
  media: { codec: "h264", fps: 10 },
  sizes: ["portrait1"],
};

test("a team wins in overtime against the host with the most points, and forfeits the rematch", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--cell-size", "1");
  const next = await cluster.create(NAMES, MATCH);
  const battle = await cluster.create(NAMES, { ...MATCH, next });
  const { browser, page } = await openPhone();
  t.after(() => browser.close());
  const shows = async (text, name) => {
    await page.getByText(text).waitFor();
    if (name && process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });
  };
  const token = cluster.token({ role: "viewer", room: "room1", sub: "fan" });
  await page.goto(`${cluster.edges[0]}/player/#battle=${battle}&token=${token}`);
  await shows("Starting soon");
  assert.equal(await page.locator("#votes button:disabled").count(), 4);

  await cluster.call("POST", `battles/${battle}/start`);
  for (const [host, points] of Object.entries({ host0: 1000, host1: 600, host3: 400 })) {
    await cluster.call("POST", `battles/${battle}/votes`, { id: crypto.randomUUID(), host, points });
  }
  await shows("Time is up · Red 1,000 · Blue 1,000", "level");
  await shows(/Overtime: 0:0\d left/);
  for (let tap = 0; tap < 2; tap++) await page.tap('#votes button[data-seat="3"]');
  await shows("No votes left. Your votes: 2", "overtime");
  assert.equal(await page.locator("#votes button:disabled").count(), 4);
  await shows("Blue wins with 1,002", "won");

  await shows("Starting soon");
  await cluster.call("POST", `battles/${next}/close`, { forfeit: "host3" });
  await shows("Red wins after a forfeit", "forfeit");
});
