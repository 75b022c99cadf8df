import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Tablet } from "@grouplog/client";

const need = { region: "north", type: "orders" };
const tablet = await Tablet.open("ana.db", { profile: "ana.json" });
await tablet.setNeeds([need]);
await tablet.setPrefetch([{ need }]);
await tablet.syncRecords();
tablet.live();
await sleep(4000);
const file = await tablet.attach({ ...need, id: "2" }, "photo", "pole.jpg", fs.readFileSync("pole.jpg"));
for (let i = 0; i < 300; i++) {
  const { state, error } = await tablet.fileStatus(file);
  console.log(JSON.stringify({ activity: (await tablet.status()).progress.activity, state, error: error?.message }));
  await sleep(1000);
}
await tablet.close();
