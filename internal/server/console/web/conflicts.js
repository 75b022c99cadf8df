// The open conflicts, a page at a time. The list changes only when asked, so that no button moves from under the pointer.

import { get } from "./api.js";
import { conflictCard } from "./conflict.js";
import { busy, onSubmit, typed } from "./dom.js";
import { plural } from "./format.js";
import { loader } from "./section.js";

const section = document.querySelector("#conflicts");
const form = section.querySelector("form");
const [summary, list] = [section.querySelector(".summary"), section.querySelector(".cards")];
const pageSize = 20;
const loadsAtOnce = 3;

let query = {};
let next;

function show(page) {
  next = page.next;
  summary.textContent = `${plural(page.conflicts.length, "conflict")}${next ? " and more" : ""}${query.after ? " on this page" : ""}${query.region ? ` in ${query.region}` : ""}.`;
  const cards = page.conflicts.map(conflictCard);
  list.replaceChildren(...cards.map((card) => card.element));
  // Finding a value's writer may search much history.
  const waiting = cards.values();
  Array.from({ length: loadsAtOnce }, async () => {
    for (const card of waiting) if (card.element.isConnected) await card.load();
  });
}

// A full page has a next, whether or not any conflict follows.
async function load() {
  const asked = query;
  const page = await get("conflicts", { ...asked, limit: pageSize });
  if (page.next) {
    const following = await get("conflicts", { ...asked, after: page.next, limit: 1 });
    if (following.conflicts.length === 0 && !following.next) delete page.next;
  }
  return page;
}

const refresh = loader(section, load, show);

async function turnTo(page) {
  [query, next] = [page, undefined];
  summary.textContent = "";
  list.replaceChildren();
  refresh.forget();
  await refresh();
}

const offerNext = () => (form.elements.next.disabled = !next);

onSubmit(form, async () => {
  const region = typed(form.elements.region);
  form.elements.next.disabled = true;
  await turnTo(region ? { region } : {});
  offerNext();
});
form.elements.next.onclick = () => busy(form.elements.next, () => turnTo({ ...query, after: next })).then(offerNext);
refresh().then(offerNext);
