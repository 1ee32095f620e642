// What `cmake --install` puts on a machine, which is also what the Debian package holds.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";
import { binary } from "../support/cluster.js";

const prefix = mkdtempSync(join(tmpdir(), "duelcast-"));
const docs = join(prefix, "share/doc/duelcast");
const read = (name) => readFileSync(join(docs, name), "utf8");

before(() => execFileSync("cmake", ["--install", dirname(binary), "--prefix", prefix]));
after(() => rmSync(prefix, { recursive: true }));

test("every link in the installed docs leads to an installed file", () => {
  const pages = readdirSync(docs).filter((name) => name.endsWith(".md"));
  const links = pages.flatMap((page) => [...read(page).matchAll(/\]\(([^)#:]+)[)#]/g)].map(([, to]) => ({ page, to })));
  assert.ok(links.some(({ page, to }) => page === "README.md" && to === "operations.md"));
  assert.ok(links.some(({ to }) => to.endsWith("alerts.yml")));
  assert.deepEqual(
    links.filter(({ to }) => !existsSync(join(docs, to))),
    [],
  );
});

test("the notices name every library that the program links", () => {
  const headers = execFileSync("readelf", ["--dynamic", binary], { encoding: "utf8" });
  const linked = [...headers.matchAll(/NEEDED.*\[(lib[a-z0-9]+)/g)].map(([, name]) => name);
  assert.ok(linked.includes("libx264"));
  const compilers = ["libc", "libm", "libgcc", "libstdc", "libasan", "libubsan"];
  assert.deepEqual(
    linked.filter((name) => !compilers.includes(name) && !read("copyright").includes(`\`${name}\``)),
    [],
  );
});
