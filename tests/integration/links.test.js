// Every link between the project's pages leads to a file, and to a heading that it has.
import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const root = fileURLToPath(new URL("../..", import.meta.url));
const pages = ["README.md", "CHANGELOG.md"];
for (const folder of ["bench", "docs", "examples/proxies", "scenarios", "src", "tests", "tools"]) {
  const names = readdirSync(join(root, folder), { recursive: true });
  pages.push(...names.filter((name) => name.endsWith(".md")).map((name) => join(folder, name)));
}

const anchor = (heading) =>
  heading
    .toLowerCase()
    .replace(/[^\w -]/g, "")
    .replaceAll(" ", "-");
const anchors = (file) => [...readFileSync(file, "utf8").matchAll(/^#+ (.*)/gm)].map(([, heading]) => anchor(heading));

test("every link leads to a file and a heading", () => {
  const broken = [];
  for (const page of pages.map((name) => join(root, name))) {
    for (const [link, path, heading] of readFileSync(page, "utf8").matchAll(/\]\(([^)#:]*)(?:#([^)]*))?\)/g)) {
      const file = path ? join(dirname(page), path) : page;
      if (!existsSync(file) || (heading && !anchors(file).includes(heading))) broken.push(`${page}: ${link}`);
    }
  }
  assert.ok(pages.length > 20);
  assert.deepEqual(broken, []);
});
