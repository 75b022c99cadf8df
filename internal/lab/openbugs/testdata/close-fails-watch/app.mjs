// A screen follows a query, as in the guide, and the user signs out while it loads.
import { setTimeout as sleep } from "node:timers/promises";
import { put, Tablet } from "@grouplog/client";

const order = (id) => ({ region: "north", type: "orders", id: String(id) });
let tablet = await Tablet.open("ana.db");
await tablet.setNeeds([{ region: "north", type: "orders" }]);
await tablet.apply(...Array.from({ length: 24 }, (_, id) => put(order(id), { signature: Buffer.alloc(500_000, id) })));
await tablet.close();
for (let round = 0, end = Date.now() + 25_000; round < 150 && Date.now() < end; round++) {
  tablet = await Tablet.open("ana.db");
  let shown;
  const first = new Promise((resolve) => (shown = resolve));
  const screen = (async () => {
    for await (const _ of tablet.watchSelect("type = 'orders'")) shown();
  })();
  if (process.argv[2] === "control") await first; // the query is not running
  await sleep(Math.random() * 30);
  console.log("closing");
  await tablet.close();
  await screen;
}
