// All edges behind one name, with the recipe of docs/operations.md.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { binary, Cluster, until } from "../support/cluster.js";
import { startNginx } from "../support/nginx.js";

const cluster = new Cluster();
after(() => cluster.stop());

function recipe() {
  const manual = readFileSync(new URL("../../docs/operations.md", import.meta.url), "utf8");
  const [, lines] = manual.match(/## Edges behind one name.*?```nginx\n(.*?)```/s);
  return lines.replace(/http:\/\/10\.0\.0\.(\d):7000/g, (_, number) => cluster.edges[number - 1]);
}

test("a viewer is sent to its battle's home, and leaves it when it falls silent", async () => {
  await cluster.start("--edges", "2", "--cell-size", "1");
  const servers = cluster.edges.map((edge) => `server ${new URL(edge).host};`).join(" ");
  const url = await startNginx(cluster, { http: `access_log off; upstream edges { ${servers} }`, server: recipe() });
  execFileSync(binary, ["fleet", cluster.fleetPath, "--proxy", url]);
  const battle = await cluster.create(["Ana", "Bo"]);
  const askers = cluster.edges.map((edge) => `${edge}/v1/battles/${battle}/edges`);
  const headers = { Authorization: `Bearer ${cluster.fleet.secrets.platform_keys[0]}` };
  for (const asker of askers) {
    await until("the edit", async () => (await (await fetch(asker, { headers })).text()).includes(`${url}/edge`));
  }

  let shown = "";
  cluster.spawn(binary, ["watch", "--fleet", cluster.fleetPath, "--edge", url, battle]).stdout.on("data", (text) => {
    shown += text;
  });
  await until("the picture", () => shown.includes("Ana"));
  const edges = cluster.fleet.node.filter(({ role }) => role === "edge");
  const status = async (edge) => JSON.parse(await cluster.admin(edge, `status?battle=${battle}`));
  const reports = await Promise.all(edges.map(status));
  const [home, other] = reports[0].load > reports[1].load ? [0, 1] : [1, 0];
  assert.equal((await cluster.call("GET", `battles/${battle}/edges`)).edges[0], `${url}/${edges[home].name}`);
  assert.equal(reports[other].load, 0);

  process.kill(reports[home].pid, "SIGSTOP");
  try {
    await until("the viewer at the other edge", async () => (await status(edges[other])).load > 0);
  } finally {
    process.kill(reports[home].pid, "SIGCONT");
  }
});
