import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Tablet } from "@grouplog/client";

const tokenOf = (user) => JSON.parse(fs.readFileSync(`${user}.json`)).token;
const need = { region: "north", type: "orders" };
const tablet = await Tablet.open("van.db", { profile: "ana.json" });
await tablet.setNeeds([need]);
await tablet.sync();
// In the field, the edit is saved and the photo waits for Wi-Fi.
await tablet.setMetered(true);
const file = await tablet.attach({ ...need, id: "1" }, "photo", "pole.jpg", fs.readFileSync("pole.jpg"));
await tablet.sync();
// At the depot, Ben has the tablet, and then Ana again. In the control, Live starts only then.
await tablet.setToken(tokenOf("ben"));
await tablet.setMetered(false);
if (process.argv[2] !== "control") tablet.live();
await sleep(5000);
await tablet.setToken(tokenOf("ana"));
if (process.argv[2] === "control") tablet.live();
console.log("ana is back");
for (let i = 0; i < 300; i++) {
  const { user, progress } = await tablet.status();
  console.log(JSON.stringify({ user, activity: progress.activity, state: (await tablet.fileStatus(file)).state }));
  await sleep(1000);
}
await tablet.close();
