// A technician's app: it opens offline, edits work orders, and syncs whenever it can.
import { Tablet, userOf } from "@grouplog/client";
import { orders, showOrders } from "./orders";
import { find, showError } from "./page";
import { showProblems } from "./problems";
import { showProgress } from "./progress";
import { askToSignIn, followOtherTabs, lastSignIn, offerSignOut, type SignIn } from "./signin";

async function run({ servers, token, time = 0 }: SignIn): Promise<void> {
  const tablet = await Tablet.open("orders", { servers: servers.trim().split(/[\s,]+/), token });
  const user = userOf(token);
  offerSignOut(user, servers);
  await tablet.setNeeds([orders]);
  await tablet.setPrefetch([{ need: orders }]);
  find("main").hidden = false;
  void tablet.persistent().then((kept) => {
    find("#storage").textContent = kept ? "" : "The browser may clear this app's data when space runs short. Installing the app helps.";
  });
  // When the cluster refuses the token, work goes on offline.
  tablet.live().catch(askToSignIn);
  await Promise.all([showOrders(tablet, user), showProblems(tablet, user), showProgress(tablet, time)]);
}

lastSignIn()
  .then((signIn) => {
    followOtherTabs(signIn);
    if (signIn?.token && !location.hash) return run(signIn).catch(askToSignIn);
    find("#activity").textContent = "";
    return askToSignIn();
  })
  .catch(showError);
addEventListener("hashchange", () => askToSignIn());

if (import.meta.env.PROD) {
  navigator.serviceWorker.register("service-worker.js").catch(() => {}); // offline, the one from before goes on
  void navigator.serviceWorker.ready.then(() => {
    find("#offline").textContent = "This app opens offline.";
  });
}
