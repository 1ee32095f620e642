// The fleets, loads and faults of each case.
import { firewall } from "../bugs/lab/faults.mjs";
import { upgrade } from "./upgrade.mjs";
import { now, range, run, sleep, until } from "./util.mjs";

const UNEVEN = [
  { viewers: 60, votesPerS: 1200, voting: [12, 22] },
  { viewers: 25, votesPerS: 200 },
  { viewers: 8, votesPerS: 40 },
  { viewers: 3, votesPerS: 10, voting: [1, 8] },
  { viewers: 1, votesPerS: 5, voting: [1, 5] },
  { viewers: 0, votesPerS: 20, voting: [1, 5] },
];
const LIGHT = UNEVEN.map((chain) => ({ ...chain, votesPerS: Math.min(chain.votesPerS, 100) }));
const CLOSING = range(16).map(() => ({ viewers: 7, votesPerS: 2, voting: [2, 7], plain: true }));
const QUICK = { keep_vote_ids_s: 15, log_snapshot_bytes: 65536 };

// `lanes` faults at once. A member counts as out until it is ready again. Unless `majority`, a cell keeps its majority. Always, its bad disks are a minority.
const random =
  ({ kinds, lanes = 2, majority = false, rest = [500, 3000], long = [300, 6000], extra = [], pick }) =>
  async ({ cluster, play, dice, end }) => {
    const busy = new Set(),
      out = new Set(),
      bad = new Set(),
      most = (cluster.size - 1) / 2;
    const fits = (set, nodes) =>
      cluster.cells.every((cell) => cell.nodes.filter((node) => set.has(node) || nodes.includes(node)).length <= most);
    await sleep(2500);
    for (const node of cluster.nodes) if (node.cell && kinds.includes("old")) await cluster.saveDisk(node);
    await Promise.all(
      range(lanes).map(async () => {
        for (; now() < end; await sleep(dice.int(...rest))) {
          const kind = dice.pick([...kinds, ...extra]),
            ms = dice.int(...long),
            b = dice.pick([...play.live.values()].filter((b) => b.view && b.view.phase !== "ended"));
          if (kind === "blackout") {
            const heal = await cluster.fail(kind, cluster.nodes, { whole: true });
            await sleep(ms);
            await heal();
            continue;
          }
          if (kind === "links") {
            const heal = await cluster.fail("dark", dice.some(play.rec.viewers, 15), { own: true });
            await sleep(ms * 2);
            await heal();
            continue;
          }
          if (kind === "drain") {
            const what = dice.pick([
                dice.pick(cluster.cells),
                dice.pick(cluster.nodes),
                dice.pick(cluster.all("edge")),
              ]),
              span = { kind, on: [what.name ?? `cell${what.number}`], from: now() };
            what.draining = true;
            cluster.write();
            await sleep(ms);
            what.draining = false;
            cluster.write();
            cluster.spans.push({ ...span, to: now() });
            continue;
          }
          const machine = `m${dice.int(0, cluster.machines - 1)}`,
            cell = dice.pick(cluster.cells);
          const shape =
            kind === "all"
              ? "all"
              : dice.pick(
                  pick ?? [
                    "node",
                    "machine",
                    "leader",
                    "leader",
                    "two",
                    ...(majority ? ["majority", "cell", "role"] : []),
                  ],
                );
          const nodes = {
            node: [dice.pick(cluster.nodes)],
            machine: cluster.nodes.filter((node) => node.machine === machine),
            two: dice.some(cell.nodes, most),
            cell: cell.nodes,
            all: cluster.nodes,
            majority: dice.some(cell.nodes, most + 1),
            role: cluster.all(dice.pick(["edge", "relay", "mixer"])),
          }[shape] ?? [
            await cluster.busiest(
              cluster.all(dice.pick(["stage", "stage", "tally", "tally", "edge", "relay", "mixer"])),
              b?.id,
            ),
          ];
          const disks = kind === "old" || kind === "empty";
          if (nodes.some((node) => busy.has(node)) || (!majority && !fits(out, nodes)) || (disks && !fits(bad, nodes)))
            continue;
          for (const node of nodes) {
            busy.add(node);
            out.add(node);
            if (disks) bad.add(node);
          }
          const others =
            kind === "split"
              ? cluster
                  .all(dice.pick(["edge", "relay", "mixer", "stage", "tally"]))
                  .filter((node) => !nodes.includes(node))
              : undefined;
          if (others?.length !== 0) {
            const heal = await cluster.fail(kind === "all" ? dice.pick(["kill", "power"]) : kind, nodes, {
              others,
              rate: dice.pick([200, 600, 2000]),
              whole: !fits(out, []) || shape === "role",
            });
            await sleep(ms);
            const span = await heal();
            for (const node of nodes) busy.delete(node);
            Promise.all(
              nodes.map((node) =>
                until(async () => !busy.has(node) && (await cluster.ready(node)), 120000).then((ready) => {
                  if (ready) for (const set of [out, bad]) set.delete(node);
                }),
              ),
            ).then(() => (span.ready = now()));
          } else
            for (const node of nodes) {
              busy.delete(node);
              out.delete(node);
            }
        }
      }),
    );
  };

const PLAIN = ["kill", "kill", "term", "pause", "pause", "dark", "dark", "power", "old", "empty"],
  LINKS = ["split", "lossy", "limit", "deaf"];
const SPILL = { ...QUICK, tally_votes_per_s: 1000, tally_vote_ids: 30000 };

// A fault that begins a little before the largest battle's countdown shows zero, in each of its rounds.
const atZero = (fault) => async (world) => {
  const { play, dice, end } = world,
    done = new Set();
  while (now() < end) {
    const lead = dice.int(500, 3000),
      b = await until(
        () =>
          [...play.live.values()].find(
            (b) =>
              b.log.chain === 0 && !done.has(b) && b.newest && b.newest.countdown * b.spec.media.segment_ms <= lead,
          ),
        end - now(),
      );
    if (b) {
      done.add(b);
      await fault(world, b);
    }
  }
};
const FINALE = [
  { viewers: 150, votesPerS: 300, voting: [8, 10], plain: true },
  { viewers: 10, votesPerS: 20, plain: true },
];

const behind = (proxy) => ({
  cluster: { settings: QUICK, proxy },
  chains: UNEVEN,
  faults: random({ kinds: PLAIN, extra: ["links"] }),
});

// Three regions, of which one has that fault. Every battle has viewers and hosts in all.
const inRegions = (kind, d) => {
  const outage = Number(process.env.OUTAGE_S ?? d.pick([8, 20, 45]));
  return {
    cluster: {
      settings: { log_snapshot_bytes: 65536 },
      regions: ["eu", "us", "asia"],
      machines: 9,
      size: 3,
      stages: 3,
    },
    seconds: outage + 35,
    chains: [18, 9, 6, 3, 3, 0].map((viewers) => ({ viewers, votesPerS: 20, voting: [3, 14] })),
    faults: async ({ cluster, dice }) => {
      await sleep(dice.int(10000, 16000));
      const region = dice.pick(cluster.regions),
        nodes = cluster.nodes.filter((node) => node.region === region),
        heal = await cluster.fail(kind, nodes, { region, whole: true });
      await sleep(outage * 1000);
      const span = await heal();
      for (const node of nodes) await until(() => cluster.ready(node), 30000);
      span.ready = now();
    },
  };
};

export const CASES = {
  calm: () => ({ cluster: { settings: QUICK }, chains: UNEVEN, seconds: 30 }),
  minority: () => ({
    cluster: { settings: QUICK },
    chains: UNEVEN,
    faults: random({ kinds: PLAIN, extra: ["links"] }),
  }),
  single: () => ({
    cluster: { settings: QUICK },
    chains: UNEVEN,
    faults: random({ kinds: PLAIN, lanes: 1, rest: [3000, 5000] }),
  }),
  storm: (d) => ({
    cluster: { settings: QUICK, size: d.pick([3, 5]) },
    chains: UNEVEN,
    faults: random({
      kinds: [...PLAIN, ...LINKS],
      extra: ["blackout", "all", "links", "drain"],
      lanes: 3,
      majority: true,
    }),
  }),
  "spill-calm": () => ({ cluster: { settings: SPILL, tallies: 4, size: 3 }, chains: UNEVEN, seconds: 50 }),
  spill: (d) => ({
    cluster: { settings: SPILL, tallies: d.pick([2, 3, 4]), size: 3 },
    chains: UNEVEN,
    faults: random({ kinds: [...PLAIN, ...LINKS], extra: ["drain"], lanes: 3, majority: d.chance(0.5) }),
  }),
  nginx: () => behind("nginx"),
  haproxy: () => behind("haproxy"),
  blackouts: () => ({
    cluster: { settings: QUICK },
    chains: UNEVEN,
    faults: random({ kinds: ["blackout"], lanes: 1, rest: [7000, 12000], long: [1000, 7000] }),
  }),
  // Edges hold the platform's calls for longer than it waits, while hosts are moderated all the time.
  "held-calls": (d) => ({
    cluster: {
      settings: QUICK,
      machines: 3,
      size: 3,
      stages: 1,
      tallies: 1,
      proxy: d.pick([undefined, "nginx", "haproxy"]),
    },
    seconds: 60,
    moderation: 1,
    chains: range(12).map(() => ({ viewers: 1, votesPerS: 5 })),
    faults: async ({ cluster, dice, end }) => {
      for (await sleep(3000); now() < end; await sleep(dice.int(500, 2000))) {
        const node = dice.pick(cluster.all(dice.pick(["edge", "edge", "edge", "stage"]))),
          heal = await cluster.fail(dice.pick(["pause", "pause", "dark", "mute"]), [node]);
        await sleep(dice.int(1000, 4000));
        await heal();
      }
    },
  }),
  // Many short battles, so that faults meet creations, closes, ledgers and the retiring of results.
  churn: (d) => ({
    cluster: {
      settings: { keep_vote_ids_s: 3, cut_window_s: 5, log_snapshot_bytes: 65536 },
      size: d.pick([3, 5]),
      tallies: 2,
    },
    seconds: 90,
    chains: range(20).map((n) => ({ viewers: n % 3, votesPerS: 30, voting: [1, 3] })),
    faults: random({
      kinds: [...PLAIN, "old", "empty", "split"],
      extra: ["all"],
      lanes: 3,
      majority: d.chance(0.5),
      pick: ["leader", "two", "two", "machine", "majority"],
      long: [300, 9000],
    }),
  }),
  // The machine of the battle's busiest edge has a packet budget in the finale.
  "full-link": () => ({
    cluster: { settings: QUICK },
    chains: FINALE,
    seconds: 60,
    faults: atZero(async ({ cluster, dice }, b) => {
      const { machine } = await cluster.busiest(cluster.all("edge"), b.id),
        all = dice.chance(0.5);
      const heal = await cluster.fail(
        "limit",
        all ? cluster.all("edge") : cluster.nodes.filter((node) => node.machine === machine),
        { rate: dice.pick([150, 400, 1000]), whole: all },
      );
      await sleep(dice.int(9000, 14000));
      await heal();
    }),
  }),
  // No viewer reaches the proxy across zero.
  "proxy-cut": () => ({
    cluster: { settings: QUICK, proxy: process.env.NO_PROXY ? undefined : "nginx" },
    chains: FINALE,
    seconds: 20,
    faults: atZero(async ({ cluster }) => {
      const span = { kind: "clients-cut", on: cluster.all("edge").map((edge) => edge.name), from: now(), whole: true };
      const heal = await firewall(["ip saddr 127.3.0.0/16 drop", "ip daddr 127.3.0.0/16 drop"]);
      await sleep(10000);
      await heal();
      cluster.spans.push({ ...span, to: now() });
    }),
  }),
  // Viewers and hosts are far away, on a path that loses nothing.
  far: (d) => ({
    cluster: {
      settings: QUICK,
      size: 3,
      tallies: 1,
      roundTripMs: Number(process.env.ROUND_TRIP_MS ?? d.pick([80, 150, 300])),
    },
    segmentMs: 500,
    chains: LIGHT,
    spread: d.chance(0.5),
    seconds: 60,
    faults: random({ kinds: PLAIN, lanes: 1, rest: [3000, 6000] }),
  }),
  // The only tally cell has no majority for a long time, while battles begin, are closed by calls and run out of time.
  "no-tally": (d) => ({
    cluster: { settings: QUICK, size: 3, tallies: 1 },
    chains: LIGHT,
    seconds: 40,
    faults: async ({ cluster }) => {
      await sleep(6000);
      const heal = await cluster.fail(d.pick(["pause", "dark", "kill"]), cluster.all("tally").slice(0, 2), {
        whole: true,
        noTally: true,
      });
      await sleep(d.pick([30000, 95000]));
      await heal();
    },
  }),
  // Viewers' own links are out for up to a minute, also past their battle's end, while nodes fail.
  tunnels: () => ({
    cluster: { settings: QUICK, size: 3, tallies: 1 },
    chains: LIGHT.map((chain) => ({ ...chain, voting: [10, 50] })),
    seconds: 80,
    faults: (world) =>
      Promise.all([
        random({ kinds: PLAIN, lanes: 1, rest: [2000, 5000] })(world),
        ...[2, 5, 12, 20, 40, 59].map(async (seconds) => {
          await sleep(world.dice.int(4000, 20000));
          const heal = await world.cluster.fail("dark", world.dice.some(world.play.rec.viewers, 8), { own: true });
          await sleep(seconds * 1000);
          await heal();
        }),
      ]),
  }),
  // A tally cell is added while battles spill and nodes fail. Cells and nodes are drained.
  growing: () => ({
    cluster: { settings: SPILL, size: 3, tallies: 2 },
    chains: UNEVEN,
    faults: (world) =>
      Promise.all([
        random({ kinds: ["kill", "term", "pause", "dark"], extra: ["drain", "drain"], lanes: 2 })(world),
        (async ({ cluster }) => {
          for (const role of ["tally", "stage", "tally"]) {
            await sleep(12000);
            const cell = cluster.addCell(role);
            cluster.write();
            for (const node of cell.nodes) cluster.start(node);
            for (const _ of range(20))
              if (
                await run(cluster.program, ["found", String(cell.number), "--fleet", cluster.fleet]).catch(() =>
                  sleep(1000),
                )
              )
                break;
          }
        })(world),
      ]),
  }),
  // One long fault at a time, of one node or machine, while many battles close, each at another moment of it.
  phases: () => ({
    cluster: {
      settings: QUICK,
      machines: 4,
      size: 3,
      stages: 1,
      tallies: 1,
      roundTripMs: process.env.ROUND_TRIP_MS && Number(process.env.ROUND_TRIP_MS),
    },
    seconds: 150,
    chains: CLOSING,
    faults: async ({ cluster, dice, end }) => {
      for (await sleep(5000); now() < end; await sleep(dice.int(5000, 7000))) {
        const kind = dice.pick(
          process.env.KINDS?.split(",") ?? [
            "pause",
            "dark",
            "power",
            "term",
            "deaf",
            "mute",
            "lossy",
            "split",
            "split",
            "door",
            "door-in",
            "door-lossy",
            "stutter",
          ],
        );
        const node = dice.pick(
          cluster.all(/door/.test(kind) ? "edge" : dice.pick(["edge", "edge", "relay", "stage", "tally"])),
        );
        const nodes =
            /door/.test(kind) || dice.chance(0.6)
              ? [node]
              : cluster.nodes.filter((other) => other.machine === node.machine),
          roles = dice.some(["edge", "relay", "mixer", "stage", "tally"], dice.int(1, 4));
        const heal = await cluster.fail(kind, nodes, {
          percent: dice.pick([30, 50, 70]),
          others:
            kind === "split"
              ? cluster.nodes.filter((other) => roles.includes(other.role) && !nodes.includes(other))
              : undefined,
          roles,
        });
        await sleep(dice.int(8000, 12000));
        await heal();
      }
    },
  }),
  // Nodes stand still for about as long as a close takes to call them lost, while many battles close. A paused VM also drops its packets, and some nodes die as they wake.
  stalls: (d) => ({
    cluster: { settings: QUICK, machines: 4, size: 3, stages: 1, tallies: 1 },
    spread: d.chance(0.5),
    seconds: 120,
    chains: CLOSING,
    faults: async ({ cluster, dice, end }) => {
      for (await sleep(5000); now() < end; await sleep(dice.pick([50, 300, 5000, 7000]))) {
        const node = dice.pick(cluster.all(dice.pick(["edge", "edge", "relay", "stage"]))),
          nodes = dice.pick([[node], cluster.nodes.filter((n) => n.machine === node.machine), cluster.all(node.role)]),
          more = { whole: nodes.length > 1 && nodes.every((n) => n.role === node.role) };
        const light = dice.chance(0.5) && (await cluster.fail(dice.pick(["dark", "door"]), nodes, more)),
          wake = await cluster.fail("pause", nodes, more);
        await sleep(dice.int(600, 4000));
        await wake();
        await sleep(dice.pick([0, 50, 400]));
        if (light) await light();
        if (!more.whole && dice.chance(0.2)) await (await cluster.fail("kill", nodes))();
      }
    },
  }),
  // The edges that are left have no room for all viewers of one that fails, while many battles close.
  doors: (d) => ({
    cluster: { settings: { ...QUICK, edge_viewers: d.pick([42, 48]) }, machines: 3, size: 3, stages: 1, tallies: 1 },
    seconds: 120,
    chains: CLOSING,
    faults: async ({ cluster, dice, end }) => {
      for (await sleep(5000); now() < end; await sleep(dice.int(5000, 8000))) {
        const kind = dice.pick(["kill", "term", "power", "pause", "door"]),
          heal = await cluster.fail(kind, [dice.pick(cluster.all("edge"))], { whole: true });
        await sleep(dice.int(2000, 12000));
        await heal();
      }
    },
  }),
  // From 16 edges on, relays merge votes, and a battle's news and calls go down a tree.
  wide: (d) => ({
    cluster: {
      settings: { ...QUICK, edge_viewers: 256, ...(d.chance(0.5) ? { tally_votes_per_s: 300 } : {}) },
      machines: 20,
      size: 3,
      tallies: 3,
    },
    spread: d.chance(0.5),
    seconds: 90,
    chains: [
      ...LIGHT.map((chain) => ({ ...chain, voting: [2, 8] })),
      { viewers: 50, votesPerS: 100, voting: [3, 6], plain: true },
    ],
    faults: random({
      kinds: [...PLAIN, "split", "deaf", "mute"],
      lanes: 3,
      long: [2000, 9000],
      pick: ["node", "machine", "machine", "leader"],
    }),
  }),
  // Nodes have many silent peers for a long time: one machine, half of them, or all are cut off.
  "wide-cuts": () => ({
    cluster: { settings: { log_snapshot_bytes: 65536 }, machines: 20, size: 3, tallies: 2 },
    spread: true,
    seconds: 95,
    chains: range(10).map(() => ({ viewers: 6, votesPerS: 10, plain: true })),
    faults: async ({ cluster, dice }) => {
      for (const count of [1, 10, 20]) {
        await sleep(14000);
        const machines = dice.some(range(20), count).map((m) => `m${m}`),
          nodes = cluster.nodes.filter((node) => machines.includes(node.machine)),
          others = cluster.nodes.filter((node) => !nodes.includes(node));
        const heal = await cluster.fail(others.length ? "split" : "blackout", nodes, { others, whole: count > 1 });
        await sleep(15000);
        await heal();
      }
    },
  }),
  // Cells of one member, and edges that are nearly full.
  small: () => ({
    cluster: { settings: { ...QUICK, edge_viewers: 60 }, machines: 3, size: 1, logs: 2, stages: 2, tallies: 2 },
    chains: LIGHT,
    faults: random({
      kinds: ["kill", "term", "pause", "dark", "power"],
      extra: ["drain", "all"],
      majority: true,
      pick: ["node", "machine", "leader", "cell"],
    }),
  }),
  // Of two stage cells and two tally cells, one at a time has no majority.
  "cell-out": (d) => ({
    cluster: { settings: QUICK, size: 3, tallies: 2 },
    seconds: 110,
    chains: range(10).map(() => ({ viewers: 6, votesPerS: 20, voting: [1, 4] })),
    faults: async ({ cluster }) => {
      for (const cell of [cluster.cells[2], cluster.cells[0], cluster.cells[3]]) {
        await sleep(8000);
        const heal = await cluster.fail(d.pick(["pause", "dark", "kill", "power"]), cell.nodes.slice(d.int(0, 1)), {
          whole: true,
          oneCell: cell.role,
        });
        await sleep(28000);
        await heal();
      }
    },
  }),
  // Many matches, so that faults meet starts, ties, bans and sign-offs.
  matches: (d) => ({
    cluster: { settings: QUICK, machines: 4, size: 3, tallies: 2 },
    matches: true,
    seconds: 80,
    chains: range(12).map((n) => ({ viewers: n % 6, votesPerS: 10, voting: [2, 7] })),
    faults: random({ kinds: [...PLAIN, "split"], extra: ["links"], majority: d.chance(0.5) }),
  }),
  upgrade: () => ({
    cluster: {
      settings: { ...QUICK, keep_vote_ids_s: 5, cut_window_s: 5 },
      machines: 4,
      size: 3,
      stages: 1,
      tallies: 2,
    },
    matches: true,
    seconds: 110,
    chains: range(8).map((n) => ({ viewers: n % 4, votesPerS: 20, voting: [2, 9] })),
    faults: upgrade,
  }),
  "region-isolated": (d) => inRegions("isolation", d),
  "region-power": (d) => inRegions("power", d),
  "region-nodes": (d) => ({ ...inRegions(null, d), seconds: 70, faults: random({ kinds: [...PLAIN, "split"] }) }),
  // One ordinary fault around each timed close.
  closes: () => ({
    cluster: { settings: QUICK },
    seconds: 90,
    chains: [{ viewers: 100, votesPerS: 100, voting: [5, 6], plain: true }, ...UNEVEN.slice(2)],
    faults: atZero(async ({ cluster, dice }, b) => {
      const node = await cluster.busiest(cluster.all(dice.pick(["edge", "edge", "relay", "stage", "tally"])), b.id),
        kind = dice.pick(["pause", "dark", "power", "kill", "term", "deaf", "lossy"]);
      const heal = await cluster.fail(
        kind,
        dice.chance(0.5) ? [node] : cluster.nodes.filter((other) => other.machine === node.machine),
        { percent: dice.pick([20, 50, 70]) },
      );
      await sleep(dice.int(2000, 11000));
      await heal();
    }),
  }),
};
