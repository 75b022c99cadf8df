// The whole cluster's rates, worked out from each node's counters.

import { get } from "./api.js";
import { byteRate, rounded, seconds } from "./format.js";
import { plot } from "./plot.js";
import { loader, repeat } from "./section.js";

const section = document.querySelector("#traffic");
const keepMs = 10 * 60_000;
// Samples further apart than this, as when the page was out of view, are not joined.
const gapMs = 15_000;

const plots = {
  syncs: { title: "Reconnects a second", format: rounded, least: 2, missing: 0 },
  waits: { title: "Wait on the server", format: seconds, least: 0.002 },
  refusals: { title: "Refusals a second", format: rounded, least: 2, missing: 0 },
  live: { title: "Live tablets", format: rounded, least: 2 },
  bytes: { title: "Bytes served and prepared", format: byteRate, least: 1000, missing: 0 },
};

let history = [];
let previous = {};

// measure compares each node with itself, so that one which restarts or falls silent makes no jump.
function measure(before, after) {
  const point = { syncs: { done: 0, cut: 0, refused: 0 }, refusals: {}, live: { connected: 0 }, bytes: { served: 0, prepared: 0 } };
  const buckets = new Map();
  let waited = 0;
  for (const [name, now] of Object.entries(after)) {
    const then = before[name];
    point.live.connected += now.live ?? 0;
    if (then?.started !== now.started) continue;
    const add = (series, key, a, b = 0) => (series[key] = (series[key] ?? 0) + (a - b) / (now.seconds - then.seconds));
    for (const [result, n] of Object.entries(now.syncs)) {
      add(point.syncs, result === "done" || result === "cut" ? result : "refused", n, then.syncs[result]);
    }
    const [refused, refusedBefore] = [now, then].map((sample) => ({ ...sample.refusals, shed: sample.syncs.shed, turned_away: sample.syncs.turned_away }));
    for (const [code, n] of Object.entries(refused)) {
      if (n > (refusedBefore[code] ?? 0)) add(point.refusals, code, n, refusedBefore[code]);
    }
    add(point.bytes, "served", now.served_bytes, then.served_bytes);
    add(point.bytes, "prepared", now.prepared_bytes, then.prepared_bytes);
    now.waits.forEach(({ seconds, count }, i) => buckets.set(seconds, (buckets.get(seconds) ?? 0) + count - then.waits[i].count));
    waited += now.waited - then.waited;
  }
  point.waits = waited > 0 ? { median: quantile(buckets, waited * 0.5), "slowest 1%": quantile(buckets, waited * 0.99) } : {};
  return point;
}

// quantile returns the wait of this rank, given cumulative counts by upper bound.
function quantile(buckets, rank) {
  let [low, below] = [0, 0];
  for (const [high, count] of buckets) {
    if (count >= rank) return low + ((high - low) * (rank - below)) / (count - below);
    [low, below] = [high, count];
  }
  return low;
}

function show(samples) {
  const at = Date.now();
  history = history.filter((point) => at - point.at < keepMs);
  history.push(at - history.at(-1)?.at < gapMs ? { at, ...measure(previous, samples) } : { at });
  previous = samples;
  section.querySelector(".plots").replaceChildren(...Object.entries(plots).map(([name, style]) =>
    plot(style, history.map((point) => ({ at: point.at, values: point[name] })))));
}

repeat(loader(section, () => get("traffic"), show), () => 2000);
