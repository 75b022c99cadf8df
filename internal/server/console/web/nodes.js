// Each node's health, and how many more failures the cluster can take.

import { get } from "./api.js";
import { element, span, table } from "./dom.js";
import { count, plural, sentence, time } from "./format.js";
import { loader, repeat } from "./section.js";

const section = document.querySelector("#nodes");

function sayVerdict(className, textContent) {
  Object.assign(document.querySelector("#verdict"), { className, textContent });
}

const troubles = (node) => [...(node.faults ?? []), ...(node.warnings ?? []), ...(node.notices ?? [])];

const backupsAmiss = (b) => b && (b.paused || b.late || b.old_keys || b.failure || !b.newest);

function backups(b) {
  if (!b) return "";
  const age = b.newest ? `The newest backup is ${Math.round(b.age / 1e9)} s old.` : "";
  return backupsAmiss(b) ? `${age} Backups need attention: see \`grouplog status\`.`.trim() : age;
}

function connector(c) {
  return c.silent ? `No connector is publishing the database ${c.database}.` : `The connector is ${Math.round(c.lag_seconds)} s behind the database ${c.database}.`;
}

function verdict(status) {
  const down = status.nodes.filter((node) => !node.up).length;
  const leaderless = status.shards.filter((shard) => !shard.leader).length;
  const moving = status.shards.filter((shard) => shard.moving_to).length;
  const noted = status.nodes.filter((node) => troubles(node).length > 0);
  const spare = status.spare_failures;
  const but = status.cannot_lose ? `, but not the loss of ${status.cannot_lose.join(" or ")}` : "";
  const words = [
    down > 0 ? `${plural(down, "node")} down.` : "All nodes up.",
    leaderless > 0 ? `${plural(leaderless, "shard")} without a leader.` : "",
    spare < 0 ? "Some shards have no quorum." : spare === 0 ? "No spare failure." : `Can take ${plural(spare, "more failure")}${but}.`,
    spare > 0 && status.may_lose ? `Survives the loss of ${status.may_lose.join(" or ")}.` : "",
    moving > 0 ? `${plural(moving, "replica")} moving.` : "",
    noted.length > 0 ? `See the health of ${noted.map((node) => node.name).join(", ")}: ${troubles(noted[0])[0]}.` : "",
    status.unsettled && down + leaderless + moving + noted.length === 0 ? sentence(status.unsettled) : "",
    status.tablets_held ? "Tablets are held off until `grouplog tablets release`." : "",
    backups(status.backups),
    ...(status.connectors ?? []).map(connector),
    status.not_upgraded ? `The upgrade is not complete: it waits for ${status.not_upgraded.join(", ")}.` : "",
    status.published ? `Tablets are told to use ${status.published.join(", ")}.` : "",
  ];
  const bad = spare < 0 || leaderless > 0 || status.tablets_held || status.nodes.some((node) => node.faults);
  const needsSite = status.cannot_lose?.some((domain) => domain.startsWith("site "));
  const connectorAmiss = status.connectors?.some((c) => c.late || c.silent);
  const warn = spare === 0 || needsSite || down > 0 || !status.settled || noted.length > 0 || status.not_upgraded || backupsAmiss(status.backups) || connectorAmiss;
  return [bad ? "bad" : warn ? "warn" : "good", words.filter(Boolean).join(" ")];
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
    Health: health,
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
