// One group: its lineage, and the buttons that split and merge it.

import { goTo, readAddress } from "./address.js";
import { get, post } from "./api.js";
import { ask, busy, catchFocus, link, span, table } from "./dom.js";
import { bound, byteRate, bytes, plural, range, time } from "./format.js";
import { loader, repeat } from "./section.js";

const panel = document.querySelector("#group");
const outcome = panel.querySelector(".outcome");
const buttons = ["split", "before", "after"].map((name) => panel.querySelector(`[name=${name}]`));
const [split, ...merges] = buttons;

let open; // {region, type, group}
let lineage; // of that, once it is known
let ordering = false;
let map;

export const figures = (item) => `${bytes(item.bytes)}, ${byteRate(item.write_bytes_per_s)} written, ${plural(item.subscribers, "read")}`;

export const isOpen = ({ type, group }) => open?.type === type && open.group === group;

export const goToGroup = (group) => goTo({ ...readAddress(), group });

// openGroup shows a live or closed group, or none. The heat map can find its figures, and is told of a change.
export function openGroup(group, heatMap) {
  if (group && isOpen(group) && open.region === group.region) return;
  [open, lineage, map] = [group, undefined, heatMap];
  refresh.forget();
  panel.hidden = !open;
  if (!open) return;
  panel.querySelector("h3").textContent = `Group ${open.group} of ${open.region}/${open.type}`;
  for (const part of panel.querySelectorAll(".outcome, .rows")) part.replaceChildren();
  showFigures();
  refresh();
}

// showFigures also offers the orders that can work.
export function showFigures() {
  if (!open) return;
  const live = lineage && !lineage[0].children;
  const info = map.find(open);
  panel.querySelector(".figures").textContent = !lineage ? "" : !live ? "Closed: its children have its records."
    : info ? `${plural(info.records, "record")}, ${figures(info)}, ${bytes(info.wasted_bytes)} wasted${info.pinned ? ", pinned" : ""}` : "";
  if (ordering) return;
  split.disabled = !live || info?.records < 2;
  for (const merge of merges) merge.disabled = !live || !partner(merge);
}

const partner = (merge) => map.find(open) && map.beside(map.find(open), merge.name === "before" ? -1 : 1);

const links = (groups) =>
  span("", ...groups.flatMap((group, i) => [link(`${group}${i < groups.length - 1 ? "," : ""}`, () => goToGroup({ ...open, group })), " "]));

function origin({ parents }) {
  if (!parents) return "the first";
  return span("", parents.length > 1 ? "merge of " : "split of ", links(parents));
}

function show(answer) {
  lineage = answer;
  showFigures();
  panel.querySelector(".rows").replaceChildren(table(lineage, {
    Lineage: ({ group }) => links([group]),
    Places: (group) => span("wrap", range(group)),
    Origin: origin,
    Became: ({ children }) => (children ? links(children) : span("good", "live")),
    Made: ({ created }) => (created ? time(created) : ""),
  }));
}

const refresh = loader(panel, () => get("groups/lineage", open), show);

// The order names the group by number, so it is refused if the map is out of date, and a second click does nothing more.
async function order(verb, target, neighbour) {
  let said;
  try {
    const { boundary } = await post(`groups/${verb}`, { ...target, with: neighbour?.group, request: `console-${crypto.randomUUID()}` });
    said = span("good", `${verb === "split" ? "Split" : "Merged"} at ${bound(boundary)}.`);
  } catch (error) {
    said = span("bad", error.message);
  }
  map.changed();
  if (open !== target) return;
  outcome.replaceChildren(said);
  await refresh();
}

for (const button of buttons) {
  button.onclick = async () => {
    const name = `group ${open.group} of ${open.region}/${open.type}`;
    const neighbour = button === split ? undefined : partner(button);
    if (!ask(neighbour ? `Merge ${name} with group ${neighbour.group}, ${range(neighbour)}?` : `Split ${name}?`)) return;
    ordering = true;
    outcome.replaceChildren();
    await busy(button, () => order(neighbour ? "merge" : "split", open, neighbour), buttons);
    ordering = false;
    showFigures();
    catchFocus(panel.querySelector("[name=close]"));
  };
}
panel.querySelector("[name=close]").onclick = () => {
  document.querySelector("#groups [name=all]").focus({ preventScroll: true });
  goToGroup(undefined);
};
repeat(async () => !open || refresh(), () => 5000);
