// One conflict: the values that lost beside the record's own, each with its writer.

import { get, post } from "./api.js";
import { ask, busy, catchFocus, element, span } from "./dom.js";
import { time } from "./format.js";

const stories = {
  overwrote: "overwrote values that it had not seen",
  kept_server: "lost to values that it had not seen",
  removed: "added to fields that had been removed",
  deleted: "came after the record was deleted",
  moved: "came after the record had moved",
  changed: "would have replaced or deleted a record that had changed",
};

export const who = ({ writer, author }) => (author && author !== writer ? `${author} on ${writer}` : writer);

// valuesOf returns content as a map from field to text. The empty name stands for the place, as in the lists of writers.
export function valuesOf({ fields = {}, bytes = {}, absent = [] }, place) {
  return new Map([
    ...Object.entries(fields).map(([name, value]) => [name, JSON.stringify(value)]),
    ...Object.entries(bytes).map(([name, value]) => [name, `bytes, in base64: ${value}`]),
    ...absent.map((name) => [name, undefined]),
    ...(place === undefined ? [] : [["", JSON.stringify(place)]]),
  ]);
}

// A browser takes many seconds to lay out a megabyte of text, and the page does nothing else meanwhile.
const shownCharacters = 10_000;

function shortened(text) {
  if (text.length <= shownCharacters) return [element("pre", { tabIndex: 0 }, text)];
  const start = text.slice(0, shownCharacters).replace(/[\uD800-\uDBFF]$/, "");
  return [element("pre", { tabIndex: 0 }, `${start}…`), element("p", { className: "warn" }, "Only its start is shown: `grouplog office conflicts` has all of it.")];
}

function side(heading, text, missing, writer) {
  return element("div", { className: heading.toLowerCase() },
    element("span", { className: "note" }, heading),
    ...(text === undefined ? [element("p", {}, missing)] : shortened(text)),
    writer === null ? "" : element("span", { className: "note" }, writer ? `by ${who(writer)}, ${time(writer.time)}` : "by a writer that the log does not name"));
}

// comparison has a row for each value that applying the lost ones would change.
function comparison(sides) {
  const { op, code, current } = sides;
  // A field may have the name of something that every object inherits.
  const [lostBy, currentBy] = [sides.lost_writers, sides.current_writers].map((writers) => Object.assign(Object.create(null), writers));
  const partial = code === "overwrote" || code === "kept_server";
  const lost = valuesOf(sides.lost, sides.lost_place);
  const now = current ? valuesOf(current, sides.lost_place === undefined ? undefined : current.place) : new Map();
  const row = (name, ...cells) => element("div", { className: "sides" }, element("strong", {}, name), ...cells);
  const gone = sides.moved_to ? `The record has moved to ${sides.moved_to}.` : "There is no such record.";
  if (lost.size === 0) {
    const whole = current && [...now].map(([name, text]) => `${name}: ${text}`).join("\n");
    return [row("The record", side("Lost", undefined, `A ${op}.`, lostBy[""]), side("Current", whole, gone, currentBy[""] ?? (current ? undefined : null)))];
  }
  const verb = partial ? "" : { add: "add ", append: "append " }[op] ?? "";
  const names = new Set([...lost.keys(), ...(op === "put" && !partial ? now.keys() : [])]);
  return [...names].map((name) => row(name || "Place",
    side("Lost", lost.get(name) && verb + lost.get(name), "No such field.", lostBy[lost.has(name) ? name : ""]),
    side("Current", now.get(name), current ? "No such field." : gone, current ? currentBy[name] : currentBy[""] ?? null)));
}

// conflictCard calls resolved when the conflict has ended, by one of its buttons or elsewhere.
export function conflictCard(conflict, resolved) {
  const path = `conflicts/region=${encodeURIComponent(conflict.region)}/${conflict.id}`;
  const name = `${conflict.region}/${conflict.type}/${conflict.record}`;
  const body = element("div", {}, element("p", { className: "note" }, "Loading…"));
  const actions = element("div", { className: "actions" });
  const outcome = element("p", { className: "outcome", role: "status", tabIndex: -1 });
  const button = (name, label, work) => element("button", { name, onclick: (event) => busy(event.target, work, actions.children) }, label);

  function fail(error) {
    if (error.code === "not_found") actions.replaceChildren();
    if (error.code === "not_found" && outcome.isConnected) resolved();
    outcome.replaceChildren(span("bad", error.code === "not_found" ? "This conflict has been resolved already." : error.message));
  }

  async function load() {
    try {
      const sides = await get(path);
      const moved = sides.current_region ? element("p", { className: "warn" }, `The record is now in ${sides.current_region}, and any change is made there.`) : "";
      body.replaceChildren(moved, ...comparison(sides));
      const choice = (keep, label) => button(keep, label, () => resolve(keep, label, sides.current?.hash ?? "0"));
      const deletedUnseen = sides.op === "delete" && sides.code === "overwrote"; // what lost is the record, and not the delete
      const applies = deletedUnseen ? !sides.current : sides.current && sides.op !== "move";
      actions.replaceChildren(
        choice("current", sides.current ? "Keep current" : "Dismiss"),
        applies ? choice("lost", sides.op === "delete" && !deletedUnseen ? "Delete the record" : "Apply lost") : "");
    } catch (error) {
      body.replaceChildren();
      actions.replaceChildren(button("again", "Try again", () => (outcome.replaceChildren(), load())));
      fail(error);
    }
  }

  // The hash is of the record as it is shown, so a newer edit is never overwritten unseen.
  async function resolve(keep, label, hash) {
    if (!ask(`${label}: ${name}?`)) return;
    outcome.replaceChildren();
    try {
      await post(`${path}/resolve`, { keep, require_hash: hash });
      actions.replaceChildren();
      body.classList.add("settled");
      outcome.replaceChildren(span("good", `Resolved: ${label.toLowerCase()}.`));
      catchFocus(outcome);
      if (outcome.isConnected) resolved();
    } catch (error) {
      if (error.code !== "precondition_failed") return fail(error);
      outcome.replaceChildren(span("warn", "The record has changed since it was shown, so nothing was done. Look at it again."));
      await load();
    }
  }

  const story = `At ${time(conflict.time)}, an edit by ${who(conflict)} ${stories[conflict.code] ?? conflict.code}.`;
  const doubt = conflict.loser_unknown ? element("p", { className: "warn" }, "The log no longer tells whose values these were, so they may be somebody else's.") : "";
  return { load, element: element("article", {}, element("h3", {}, name), element("p", { className: "note" }, story), doubt, body, actions, outcome) };
}
