// With 300 MB of quota nearly all free, the app rewrites one entry of 5 MB in its own cache, while the tablet makes small edits.
import * as h from "../lib-sdk/harness.mjs";
h.main(async () => {
  const s = await h.site(), b = await h.browser(s.origin), tab = await b.tab();
  await tab.quota(300e6);
  await tab.open({ user: "ana" });
  if (!h.CONTROL) await tab.run(() => void (async () => { for (let i = 0; i < 200; i++) await t.apply(g.put(R(1), { i })), await sleep(250); })());
  const failure = await tab.try(async () => {
    const cache = await caches.open("maps");
    for (const end = Date.now() + 25000; Date.now() < end; ) await cache.put("/tile", new Response(new Uint8Array(5e6)));
  });
  failure ? h.wrong(`"${failure.message}" for the app's own write`, "room for it") : h.right("every write fitted");
});
