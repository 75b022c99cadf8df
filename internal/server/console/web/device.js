// One device's recent attempts, from every node.

import { get } from "./api.js";
import { element, onSubmit, span, table, typed } from "./dom.js";
import { bytes, count, seconds, time } from "./format.js";
import { loader } from "./section.js";

const section = document.querySelector("#device");
const form = section.querySelector("form");

function ending(attempt) {
  const finished = attempt.result === "done" || attempt.result === "live";
  const level = finished && attempt.refused === 0 ? "good" : finished || attempt.result === "cut" ? "warn" : "bad";
  return span(level, attempt.result, attempt.unverified ? " (unverified)" : "");
}

function refusals({ refusals = [], refused }) {
  const lines = refusals.map(({ of, code, message }) => `${of}: ${code}: ${message}`);
  if (refused === 0) return "";
  if (refused > lines.length) lines.push(`and ${count(refused - lines.length)} more`);
  return element("div", { className: "wrap" }, ...lines.map((line) => element("div", {}, line)));
}

let device;

function show(history) {
  section.querySelector(".summary").replaceChildren(
    element("strong", {}, `${device}: `),
    history.revoked ? span("bad", "This device is revoked. ") : "",
    !history.revoked && history.attempts[0]?.user_revoked ? span("bad", "The user of its last attempt is revoked. ") : "",
    history.erase_ordered ? span("bad", "This device is ordered to erase its copy. ") : "",
    history.attempts.length === 0 ? "No node remembers an attempt: it may be offline, have wrong addresses or an old ca.pem, send no token, or have a revoked user. " : "",
    `Nodes forget when they restart; the last started at ${time(history.since)}. `,
    history.silent.length > 0 ? span("warn", `No answer from ${history.silent.join(", ")}.`) : "");
  section.querySelector(".rows").replaceChildren(table(history.attempts, {
    Time: (a) => time(a.time),
    Node: (a) => a.node,
    From: (a) => a.from,
    "#Took": (a) => seconds(a.took_ns / 1e9),
    "#Waited": (a) => seconds(a.waited_ns / 1e9),
    "#In": (a) => bytes(a.bytes_in),
    "#Out": (a) => bytes(a.bytes_out),
    "#Uploads": (a) => count(a.uploads),
    "#Tables": (a) => count(a.tables),
    Ended: ending,
    Refusals: refusals,
  }));
}

const refresh = loader(section, () => get("devices/attempts", { device }), show);

onSubmit(form, async () => {
  device = typed(form.elements.device);
  for (const part of section.querySelectorAll(".summary, .rows")) part.replaceChildren();
  refresh.forget();
  if (form.reportValidity()) await refresh();
});
