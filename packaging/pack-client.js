// usage: npm run pack-client [-- FOLDER]
// Packs web/client for npm, with type declarations made from its JSDoc and the conformance traces,
// into FOLDER or dist/. Prints the file's path.
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

const root = fileURLToPath(new URL("..", import.meta.url));
const destination = resolve(process.argv[2] ?? join(root, "dist"));
const manifest = {
  name: "duelcast-client",
  version: readFileSync(join(root, "CMakeLists.txt"), "utf8").match(/project\(duelcast VERSION (\S+)/)[1],
  description: "Watch, vote in and host Duelcast battles",
  type: "module",
  sideEffects: false,
  types: "./index.d.ts",
  exports: { ".": "./index.js", "./*.js": "./*.js" },
  files: ["*.js", "*.d.ts", "conformance"],
};
const compilerOptions = {
  allowJs: true,
  declaration: true,
  emitDeclarationOnly: true,
  strict: true,
  target: "es2023",
  module: "nodenext",
};

const staging = mkdtempSync(join(tmpdir(), "duelcast-client-"));
const run = (program, ...options) =>
  execFileSync(program, options, { cwd: staging, encoding: "utf8", stdio: ["ignore", "pipe", "inherit"] });
try {
  cpSync(join(root, "web/client"), staging, { recursive: true });
  cpSync(join(root, "tests/conformance"), join(staging, "conformance"), { recursive: true });
  writeFileSync(join(staging, "package.json"), JSON.stringify(manifest, null, 2));
  writeFileSync(join(staging, "tsconfig.json"), JSON.stringify({ compilerOptions }));
  run(join(root, "node_modules/.bin/tsc"));
  mkdirSync(destination, { recursive: true });
  const [{ filename }] = JSON.parse(run("npm", "pack", "--json", "--pack-destination", destination));
  console.log(join(destination, filename));
} finally {
  rmSync(staging, { recursive: true });
}
