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
const other = await Tablet.open("ben.db", { profile: "ana.json", token: fs.readFileSync("ben.token", "utf8") });
await tablet.setNeeds(needs);
await other.setNeeds(needs);
await tablet.apply(put(order("withdrawn"), { status: "open" }), put(order("refused"), { status: "open" }));
await tablet.sync();
await other.sync();
await other.apply(patch(order("refused"), { status: "urgent" })); // so the delete below is stale
await other.sync();

const said = {};
for (const id of ["withdrawn", "refused"]) {
  const attached = outcome(tablet.attach(order(id), "photo", "pole.jpg", id === "refused" ? fs.createReadStream("pole.jpg") : recording()));
  if (awaited) await attached;
  if (id === "refused") tablet.applySync(remove(order(id)));
  else {
    await tablet.apply(remove(order(id)));
    await tablet.withdraw((await tablet.unsaved()).at(-1).id); // Undo
  }
  said[id] = await attached;
}
await tablet.sync();
said.problems = (await tablet.problems()).map((p) => p.code ?? p.kind);
console.log(JSON.stringify(said));
await tablet.close();
await other.close();
