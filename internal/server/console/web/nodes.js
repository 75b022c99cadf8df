// Each node's health, and how many more failures the cluster can take.

import { get } from "./api.js";
import { element, span, table } from "./dom.js";
import { count, plural, time } from "./format.js";
import { loader, repeat } from "./section.js";

const section = document.querySelector("#nodes");

function sayVerdict(className, textContent) {
  Object.assign(document.querySelector("#verdict"), { className, textContent });
}

const troubles = (node) => [...(node.faults ?? []), ...(node.warnings ?? []), ...(node.notices ?? [])];

// The node has decided what is amiss, for `grouplog status` too. The line takes the colour of the worst.
function verdict({ findings }) {
  const level = ["bad", "warn"].find((level) => findings.some((finding) => finding.level === level));
  return [level ?? "good", findings.map(({ text }) => text).join(" ")];
}

function health(node) {
  if (!node.up) return span("bad", "● down");
  const text = troubles(node).join("; ");
  return span(node.faults ? "wrap bad" : text ? "wrap warn" : "good", `● ${text || "up"}`);
}

function show(status) {
  sayVerdict(...verdict(status));
  document.querySelector("#cluster").textContent =
    `cluster ${status.cluster.id}, ${plural(status.shards.length, "shard")}, copies: ${status.copies}, seen from ${status.seen_from}`;
  section.querySelector(".rows").replaceChildren(table(status.nodes, {
    Node: (node) => span("name", node.name),
    Notes: health,
    Address: (node) => element("a", { href: `https://${node.operator_address ?? node.address}/console/${location.hash}` }, node.address),
    "Site and zone": (node) => node.zone ?? "",
    Role: (node) => [node.relay ? "relay" : node.tie_breaker ? "tie-breaker" : "storage", node.state].filter((word) => word && word !== "active").join(", "),
    "#Replicas": (node) => count(node.replicas),
    "#Leads": (node) => count(node.leaders),
    "#Lag": (node) => count(node.lag),
    Started: (node) => (node.started ? time(node.started) : ""),
    Version: (node) => node.version ?? "",
  }));
}

async function load() {
  // A node that hangs must not leave the last good news standing.
  const overdue = setTimeout(sayVerdict, 8000, "bad", "This node is slow to answer.");
  try {
    return await get("status");
  } catch (error) {
    sayVerdict("bad", "The cluster's state is unknown.");
    throw error;
  } finally {
    clearTimeout(overdue);
  }
}

repeat(loader(section, load, show), () => 2000);
