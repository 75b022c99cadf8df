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
const { token: anas, ...bare } = JSON.parse(fs.readFileSync("ana.json"));
fs.writeFileSync("bare.json", JSON.stringify(bare));
const open = () => Tablet.open("ana.db", { profile: "bare.json", refreshToken: () => anas });
let tablet = await open();
await tablet.setNeeds(needs);
await tablet.apply(put(order("1"), { status: "open" }));
await tablet.sync();
await tablet.close();

tablet = await open(); // the next morning
const attached = tablet.attach(order("1"), "photo", "pole.jpg", recording());
if (awaited) await attached;
const bens = fs.readFileSync("ben.token", "utf8");
await tablet.setToken(bens);
const file = await attached;
const authors = (await tablet.unsaved()).map((call) => call.author);
const syncs = [await outcome(tablet.sync())];
await tablet.setToken(anas);
syncs.push(await outcome(tablet.sync()));
await tablet.setToken(bens);
syncs.push(await outcome(tablet.sync()));
console.log(JSON.stringify({ authors, syncs, file, unsent: (await tablet.unsentFiles()).length }));
await tablet.close();
