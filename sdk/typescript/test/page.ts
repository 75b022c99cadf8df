// What chromium.ts runs in a tab. The suite's web server stands in for the disk.
import { play, type Surroundings } from "./commands.js";

const urlOf = (path: string) => `/files/${path.split("/").pop()}`;

const browser: Surroundings = {
  blocking: false,
  async *read(path) {
    yield* (await fetch(urlOf(path))).body ?? [];
  },
  write: async (path, reader) => fetch(urlOf(path), { method: "PUT", body: await reader.read() }),
};

Object.assign(globalThis, { play: (line: string) => play(line, browser) });
