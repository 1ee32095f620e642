// Stock HLS players, and the outages that they must outlast.
import { run, sleep, start } from "./lab.mjs";

/** The network between the nodes is down for so long. */
export async function blackout(seconds) {
  const rules = "tcp dport 7001 drop; tcp sport 7001 drop;";
  await run("nft", [`table ip cut { chain input { type filter hook input priority 0; ${rules} }; }`]);
  await sleep(seconds * 1000);
  await run("nft", ["delete table ip cut"]);
}

export async function pauseStage(cluster, seconds) {
  cluster.signal(cluster.all("stage"), "SIGSTOP");
  await sleep(seconds * 1000);
  cluster.signal(cluster.all("stage"), "SIGCONT");
}

/** ffmpeg plays each URL. Gives a case's verdict on whether all play on after the outage. */
export async function playThrough(urls, outage) {
  const output = "-c copy -flush_packets 1 -f framecrc -".split(" ");
  const players = urls.map((url) => start("ffmpeg", ["-nostdin", "-v", "warning", "-i", url, ...output]));
  const exited = () => players.filter(({ status }) => status !== undefined).length;
  await sleep(6000);
  if (exited()) throw new Error(players.map(({ text }) => text).join(""));

  await outage();
  await sleep(6000);
  const counts = () => players.flatMap(({ text }) => [0, 1].map((track) => text.split(`\n${track},`).length));
  const before = counts();
  await sleep(4000);
  const stopped = counts().filter((count, i) => count === before[i]).length;
  const errors = new Set(players.flatMap(({ text }) => text.match(/HTTP error \d+/g) ?? []));
  return [
    stopped === 0,
    `${stopped} of ${before.length} tracks had stopped for good, and ${exited()} of ${urls.length} players had exited (${[...errors]})`,
  ];
}
