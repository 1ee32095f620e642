// Plays each part in a process of its own, and joins their figures.
import { spawnSync } from "node:child_process";

const PARTS = ["growth", "vanish", "lost", "writer", "thousands"];
const SIZES = [320, 3000];
// Of a figure at the larger size, over that at the smaller.
const MOST_GROWTH = 1.5;

let passed = true;

function figuresOf(command, args, env = {}) {
  const options = { env: { ...process.env, ...env }, encoding: "utf8", stdio: ["ignore", "pipe", "inherit"] };
  const { status, stdout } = spawnSync(command, args, options);
  process.stderr.write(stdout);
  passed &&= status === 0;
  return JSON.parse(stdout.match(/^\{.*\}$/gm)?.at(-1) ?? "{}");
}

function thousands() {
  const play = (program, suite) =>
    SIZES.map((size) =>
      figuresOf(`build/tests/${program}`, [`--gtest_filter=${suite}.*`], { DUELCAST_MACHINES: size }),
    );
  const [nodes, couriers] = [play("sim_test", "Editions"), play("joining_test", "Thousands")];
  const growth = (sizes, figure) => Number((figure(sizes[1]) / figure(sizes[0])).toFixed(2));
  const growths = {
    node_links_growth: growth(nodes, (each) => each.links?.p99),
    node_packets_growth: growth(nodes, (each) => each.packets_per_s?.p99),
    courier_packets_growth: growth(couriers, (each) => each.packets_per_s?.most),
  };
  passed &&= Object.values(growths).every((ratio) => ratio <= MOST_GROWTH);
  // Their test bounds the peers, which at an edition are the old children and the new.
  const courier_peers = couriers.map((each) => each.most_peers);
  return {
    ...growths,
    courier_peers,
    edition_bridges: nodes[1].bridges,
    edition_longest_gap_s: nodes[1].longest_gap_s,
  };
}

const wanted = process.argv.length > 2 ? process.argv.slice(2) : PARTS;
if (!wanted.every((part) => PARTS.includes(part))) {
  console.error(`The parts are: ${PARTS.join(" ")}`);
  process.exit(2);
}
const figures = wanted.map((part) =>
  part === "thousands" ? thousands() : figuresOf(process.execPath, ["bench/elastic/parts.mjs", "build/duelcast", part]),
);
console.log(JSON.stringify(Object.assign({}, ...figures, { passed })));
process.exit(passed ? 0 : 1);
