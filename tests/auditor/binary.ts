import { fileURLToPath } from "node:url";

export const binary = process.env.DUELCAST ?? fileURLToPath(new URL("../../build/duelcast", import.meta.url));
/** See tests/formats/build-ahead.py. */
export const ahead = fileURLToPath(new URL("../../build-ahead/duelcast", import.meta.url));
