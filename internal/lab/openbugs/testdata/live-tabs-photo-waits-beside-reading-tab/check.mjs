// One user, and an app with only refreshToken. Her first tab is live, with a valid token and a refreshToken that works.
// Her second tab gets no token, and shows a list that it reads again after each change.
import * as h from "../lib-sdk/harness.mjs";
h.main(async () => {
  const s = await h.site(), c = await h.cluster(s.origin), b = await h.browser(s.origin), servers = [c.server], ana = c.token("ana");
  const [first, second] = [await b.tab(), await b.tab()];
  await first.run(async (servers, token, both) => {
    self.t = await g.Tablet.open("orders", { servers, refreshToken: async () => { if (self.down) throw new Error("the provider is down"); return token; } });
    await t.setNeeds([T]); await t.sync();
    self.down = both;
    t.live().catch((e) => (self.ended = e.message));
  }, servers, ana, !!process.env.BOTH);
  await second.run(async (servers, token) => {
    self.t = await g.Tablet.open("orders", { servers, refreshToken: async () => { if (token) return token; throw new Error("the provider is down"); } });
    const read = () => t.query("SELECT count(*) FROM records").catch(() => {});
    await read();
    void (async () => { for await (const _ of t.changes()) await read(); })();
  }, servers, h.CONTROL ? ana : "");
  await h.sleep(1000);
  const edited = await first.try(async () => { await t.apply(g.put(R(1), {})); await t.attach(R(1), "photo", "p.jpg", new Uint8Array(1e5).fill(1)); });
  await h.sleep(1000 * (process.env.WAIT ?? 20));
  const state = () => first.run(async () => { const { unsaved, unsentFiles } = await t.status(); return { unsaved, unsentFiles, live: self.ended ?? "running" }; });
  const live = await state(), syncs = [];
  for (let i = 0; i < 3; i++) syncs.push((await first.try(() => t.sync({ signal: AbortSignal.timeout(8000) })))?.message ?? "ok");
  const told = JSON.stringify({ edit: edited?.message ?? "ok", waited: live, syncs, then: await state() });
  edited || live.unsaved || live.unsentFiles || live.live !== "running" || syncs.some((r) => r !== "ok") ? h.wrong(told, "all sent under the first tab's token") : h.right(told);
});
