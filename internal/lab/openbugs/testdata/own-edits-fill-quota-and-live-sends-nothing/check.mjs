// A tablet's own edits fill its quota, and are sent. It makes one more, small edit. The app then runs `live` at each of three starts, as the example does.
import * as h from "../lib-sdk/harness.mjs";
h.main(async () => {
  const s = await h.site(), c = await h.cluster(s.origin), b = await h.browser(s.origin), tab = await b.tab(), config = { servers: [c.server], token: c.token("ana") };
  if (!h.CONTROL) await tab.quota(60e6);
  await tab.open(config);
  await tab.run(async () => {
    await t.setNeeds([T]);
    await t.sync();
    for (let i = 0; i < 100; i++) if (await t.apply(g.put(R(i), { v: "x".repeat(200000) })).catch(() => true)) break;
    await t.sync({ signal: AbortSignal.timeout(40000) }).catch(() => {});
    await t.apply(g.put(R("last"), {}));
  });
  const ends = [];
  for (let start = 0; start < 3; start++) {
    await tab.visit();
    await tab.open(config);
    ends.push((await tab.try(() => t.live({ signal: AbortSignal.timeout(10000) })))?.message);
    if ((await c.api("GET", "tables/north/order/records/last")).status === 200) h.right("the edit was sent; " + ends);
  }
  h.wrong(`${JSON.stringify(ends)} from live, and the edit not sent`, "the edit on the server");
});
