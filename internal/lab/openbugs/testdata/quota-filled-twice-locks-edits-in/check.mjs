// The app's own cache takes whatever quota is free, as a cache of map tiles does, at each of two starts. The tablet is offline until the second.
import * as h from "../lib-sdk/harness.mjs";
h.main(async () => {
  const s = await h.site(), c = await h.cluster(s.origin), b = await h.browser(s.origin), config = { servers: [c.server], token: c.token("ana") };
  const tab = await b.tab();
  const fill = () => tab.run(async () => {
    const folder = await navigator.storage.getDirectory();
    for (let size = 1 << 24, i = 0; size >= 1 << 16 && i < 200; i++) {
      let file;
      try {
        file = await (await folder.getFileHandle("map-" + Math.random(), { create: true })).createWritable();
        await file.truncate(size);
        await file.close();
      } catch {
        await file?.abort().catch(() => {});
        size >>= 1;
      }
    }
  });
  await tab.quota(200e6);
  await tab.open(config);
  await tab.run(async () => { await t.apply(g.put(R(1), { status: "done" })); await t.attach(R(1), "photo", "p.jpg", new Uint8Array(3e6).fill(1)); });
  let opened;
  for (const start of [1, 2]) {
    await tab.visit();
    await h.sleep(3000);
    if (start === 1 || !h.CONTROL) await fill();
    opened = await tab.open(config).then(() => "ok", (e) => e.message);
    if (opened !== "ok") break;
    await tab.try(() => t.apply(g.put(R(2), {})));
  }
  let synced;
  if (opened === "ok") for (let i = 0; i < 3; i++) synced = await tab.try(() => t.sync({ signal: AbortSignal.timeout(20000) }));
  if ((await c.api("GET", "tables/north/order/records/1")).status === 200) h.right("the edit was sent" + (synced ? "; " + synced.message : ""));
  h.wrong(`"${opened}" from open, ${synced?.message ?? "no sync"}, and the edit not sent`, "the edit on the server");
});
