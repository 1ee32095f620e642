#!/usr/bin/env node
// Three machines, with four viewers at each edge. edge1 and edge2 stutter for a while, as by a CPU quota, run for 1.2 s, and hang.
// Every other node, and every link, is sound. Their viewers should go on at edge0. CONTROL=1 leaves out the stutter.
import { client, main, now, range, sleep, until } from "./lab.mjs";

main({}, async ({ cluster, create, control }) => {
  const { Viewer } = await client(),
    { urls } = cluster,
    [sound, ...sick] = cluster.all("edge"),
    { id } = await create({ voting_s: 100 });
  const viewers = range(12).map((n) => {
    const seen = { at: now(), gap: 0 },
      segment = ({ bridge }) => bridge || Object.assign(seen, { gap: Math.max(seen.gap, now() - seen.at), at: now() }),
      token = cluster.viewerToken(id, `v${n}`);
    seen.join = () => new Viewer([urls[n % 3], ...urls], token, { segment }).join(id, { focus: 0, size: 0 });
    return seen;
  });
  await sleep(2000);
  if (!control) {
    const heal = await cluster.fail("stutter", sick);
    await sleep(3500);
    await until(async () => !(await cluster.ready(sound)), 15000);
    await sleep(2000);
    await heal();
  }
  for (const seen of viewers) seen.join();
  await sleep(1200);
  await cluster.fail("pause", sick);
  for (const seen of viewers) Object.assign(seen, { at: now(), gap: 0 });
  let unready = 0,
    why = "";
  for (const _ of range(28)) {
    await sleep(500);
    const { status, data } = await cluster.admin(sound, "/readyz");
    if (status !== 200) [unready, why] = [unready + 0.5, ` (${String(data).trim()})`];
  }
  const gaps = viewers.map((seen) => Math.max(seen.gap, now() - seen.at)),
    dark = gaps.filter((gap) => gap > 3000).length;
  return [
    dark === 0,
    `${dark} of 12 viewers had no picture for over 3 s, the longest for ${Math.max(...gaps) / 1000} s; the sound edge was unready for ${unready} s${why}`,
  ];
});
