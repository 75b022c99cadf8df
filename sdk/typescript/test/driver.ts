// The conformance suite's driver for Node.
import { createReadStream, createWriteStream } from "node:fs";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream/promises";
import { play, type Surroundings } from "./commands.js";

const node: Surroundings = {
  blocking: process.argv.includes("--blocking"),
  read: (path) => createReadStream(path),
  write: (path, reader) => pipeline(reader, createWriteStream(path)),
};

for await (const line of createInterface({ input: process.stdin })) console.log(await play(line, node));
