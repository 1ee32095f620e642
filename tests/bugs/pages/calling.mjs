// What a test can see of the hosts' call in a page, and of its processes.
import { execFileSync } from "node:child_process";
import { admin, valuesIn } from "../lab/node.mjs";
import { assertIsolated } from "../lab/process.mjs";
import { sleep, until } from "./lab.mjs";

/** A browser gathers no address on loopback. */
export function addNetworkCard() {
  assertIsolated();
  const steps = ["link add card type veth peer far", "address add 10.9.0.2/24 dev card", "link set card up"];
  execFileSync("ip", ["-batch", "-"], {
    input: [...steps, "link set far up", "route add default dev card"].join("\n"),
  });
}

/** Runs in the page. It keeps its connections, and notes each time at which its first guest's sound was played. */
export function recordCall() {
  const Real = RTCPeerConnection;
  Object.assign(window, { connections: [], heardAt: [] });
  window.RTCPeerConnection = class extends Real {
    constructor(options) {
      super(options);
      window.connections.push(this);
    }
  };
  setInterval(() => {
    const [track] = document.querySelector("#guests audio")?.srcObject?.getTracks() ?? [];
    const receiver = window.connections.flatMap((each) => each.getReceivers()).find((each) => each.track === track);
    const at = receiver?.getSynchronizationSources()[0]?.timestamp;
    if (at && at !== window.heardAt.at(-1)) window.heardAt.push(at);
  }, 20);
}

const totals = (page) =>
  page.evaluate(async () => {
    const open = window.connections.findLast(({ connectionState }) => connectionState === "connected");
    const rows = [...((await open?.getStats())?.values() ?? [])];
    const sum = (kind, key) =>
      rows.reduce((total, row) => total + ((row.type === "inbound-rtp" && row.kind === kind && row[key]) || 0), 0);
    const pair = rows.find(({ id }) => id === rows.find(({ type }) => type === "transport")?.selectedCandidatePairId);
    return {
      packets: { sound: sum("audio", "packetsReceived"), picture: sum("video", "packetsReceived") },
      energy: sum("audio", "totalAudioEnergy"),
      frames: sum("video", "framesDecoded"),
      path: rows.find(({ id }) => id === pair?.localCandidateId),
      node: rows.find(({ id }) => id === pair?.remoteCandidateId)?.address,
    };
  });

/** What a page gets of the others in the next 1.5 s: "sound", "picture", both or "nothing". A fake microphone beeps each second. */
export async function getting(page) {
  const before = await totals(page);
  await sleep(1500);
  const after = await totals(page);
  const isPlayed = { sound: after.energy > before.energy, picture: after.frames > before.frames + 3 };
  const kinds = Object.keys(isPlayed).filter((kind) => after.packets[kind] > before.packets[kind]);
  return kinds.map((kind) => (isPlayed[kind] ? kind : `unplayed ${kind}`)).join(" and ") || "nothing";
}

/** Its own `protocol` and `port`, once it is connected. */
export const pathOf = async (page) => (await totals(page)).path;

/** The longest time, from then until now, in which the page played nothing of its first guest. */
export async function longestSilenceMs(page, since) {
  const times = [since, ...(await page.evaluate(() => window.heardAt)).filter((at) => at > since), Date.now()];
  return Math.round(Math.max(...times.slice(1).map((at, place) => at - times[place])));
}

/** Each ingest node's process, its number of callers, and their processes with the oldest first. */
export function ingestNodes(fleet) {
  const look = async (node) => {
    const { pid } = (await admin(node, "/status", { ms: 5000 })).json;
    const [callers] = valuesIn((await admin(node, "/metrics", { ms: 5000 })).data, "call_callers");
    const listed = execFileSync("ps", ["-e", "-o", "pid=,ppid=,comm=", "--sort=start_time"], { encoding: "utf8" });
    const children = [...listed.matchAll(new RegExp(`(\\d+) +${pid} webrtc`, "g"))].map((found) => Number(found[1]));
    return { ...node, pid, callers, children };
  };
  return Promise.all(fleet.node.filter(({ role }) => role === "ingest").map(look));
}

/** Each page's ingest node, once no node has a caller or a process but theirs. */
export const nodesOf = (fleet, pages) =>
  until("one process for each page", async () => {
    const [nodes, seen] = await Promise.all([ingestNodes(fleet), Promise.all(pages.map(totals))]);
    const theirs = seen.map(({ node }) => nodes.find(({ address }) => address === node));
    const count = (node) => theirs.filter((each) => each === node).length;
    const isTidy = nodes.every((node) => node.callers === count(node) && node.children.length === count(node));
    return isTidy && theirs.every(Boolean) && theirs;
  });
