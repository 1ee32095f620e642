import { fileURLToPath } from "node:url";

export const binary = process.env.DUELCAST ?? fileURLToPath(new URL("../../build/duelcast", import.meta.url));
