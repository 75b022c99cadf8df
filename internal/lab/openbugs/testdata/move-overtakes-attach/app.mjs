import fs from "node:fs";
import { move, patch, put, remove, Tablet } from "@grouplog/client";

const awaited = process.argv[2] === "awaited";
const order = (id) => ({ region: "north", type: "orders", id });
const needs = ["north", "south"].map((region) => ({ region, type: "orders" }));
const outcome = (promise) => promise.then(() => "ok", (error) => error.code);
async function* recording() {
  yield Buffer.alloc(1000, 1);
  await new Promise((resolve) => setTimeout(resolve, 3000));
  yield Buffer.alloc(1000, 2);
}
const tablet = await Tablet.open("ana.db", { profile: "ana.json" });
await tablet.setNeeds(needs);
await tablet.apply(put(order("file"), { status: "open" }), put(order("recording"), { status: "open" }));
await tablet.sync();
const said = {};
for (const id of ["file", "recording"]) {
  const attached = outcome(tablet.attach(order(id), "photo", "pole.jpg", id === "file" ? fs.createReadStream("pole.jpg") : recording()));
  if (awaited) await attached;
  if (id === "file") tablet.applySync(move(order(id), "south"));
  else await tablet.apply(move(order(id), "south"));
  said[id] = await attached;
}
await tablet.sync();
console.log(JSON.stringify(said));
await tablet.close();
