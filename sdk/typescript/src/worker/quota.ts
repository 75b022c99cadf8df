// How much more an origin may store. Chromium's `navigator.storage.estimate()` always says 10 GiB, so this finds out by trying.
import { type Access, access } from "./access.js";

export const MiB = 1 << 20;
const largestStep = 128 * MiB;

/** With this much left, the exact amount does not matter. */
export const plenty = 4 * largestStep;

/** What Chromium charges for an open file that has grown to this size: the next power of two, and later the next step. */
export function reservationFor(size: number): number {
  return size > largestStep ? Math.ceil(size / largestStep) * largestStep : Math.max(2 ** Math.ceil(Math.log2(size)), MiB);
}

/** Measuring takes nearly all of the quota for a moment, so an origin's stores do it under this lock. */
const measuring = "grouplog quota";

/** Runs work while no store of the origin is measuring. */
export function betweenMeasures<T>(work: () => T | Promise<T>): Promise<T> {
  return navigator.locks.request(measuring, { mode: "shared" }, async () => work());
}

/** Returns at least seven eighths of the free quota, up to `plenty`. It writes nothing: its files are only given a length. */
export function measureQuota(folder: FileSystemDirectoryHandle): Promise<number> {
  return navigator.locks.request(measuring, () => takeAll(folder));
}

async function takeAll(folder: FileSystemDirectoryHandle): Promise<number> {
  const probes: Access[] = [];
  let found = 0;
  try {
    for (let size = plenty; size >= MiB && found < plenty && probes.length < probeNames.length; size /= 2) {
      const probe = await access(folder, probeNames[probes.length] as string);
      probes.push(probe);
      while (size >= MiB && !fits(probe, size)) size /= 2;
      if (size >= MiB) found += size;
    }
  } finally {
    for (const probe of probes) empty(probe);
  }
  return found;
}

const probeNames = ["probe-1", "probe-2", "probe-3", "probe-4"];

/** Creates the files that `measureQuota` uses, or empties those that a killed worker has left. */
export async function prepareProbes(folder: FileSystemDirectoryHandle): Promise<void> {
  await Promise.all(probeNames.map(async (name) => empty(await access(folder, name))));
}

function empty(probe: Access): void {
  probe.truncate(0);
  probe.close();
}

/** Gives a file this length, if the quota has room for it. */
export function fits(probe: Access, size: number): boolean {
  try {
    probe.truncate(size);
    return true;
  } catch (error) {
    if ((error as Error).name === "QuotaExceededError") return false;
    throw error;
  }
}
