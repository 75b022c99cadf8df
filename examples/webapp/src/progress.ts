import type { Status, Tablet } from "@grouplog/client";
import { count, find } from "./page";
import { askToSignIn, stopAsking } from "./signin";

/** Keeps showing what the sync is doing, and how much work the cluster does not have yet. */
export async function showProgress(tablet: Tablet, signedInAt: number): Promise<void> {
  let [answered, asking] = [false, false];
  const follow = async (events: AsyncIterable<unknown>) => {
    for await (const _ of events) {
      const { progress, lastSync } = await showStatus(tablet);
      // A server that has not answered since the sign-in may be mistyped.
      answered ||= Number(lastSync) > signedInAt || progress.downloaded > 0;
      if (answered && asking) stopAsking();
      if (answered) asking = false;
      if (!answered && !asking && progress.error) {
        asking = true;
        await askToSignIn(progress.error);
      }
    }
  };
  await Promise.all([tablet.progress(), tablet.changes(), tablet.fileProgress()].map(follow));
}

let lastShown: Promise<unknown> = Promise.resolve();

/** Calls take turns, so that an older status never replaces a newer one. */
export function showStatus(tablet: Tablet): Promise<Status> {
  const show = async () => {
    const status = await tablet.status();
    const { progress, unsaved, unsentFiles } = status;
    Object.assign(find("#activity"), { textContent: describe(status), title: progress.error?.message ?? "" });
    const unsent = [count(unsaved, "edit"), count(unsentFiles, "photo")].filter(Boolean).join(" and ");
    find("#unsent").textContent = unsent && `${unsent} to send`;
    Object.assign(find("progress"), {
      hidden: progress.activity !== "uploading" && progress.activity !== "downloading",
      max: progress.uploadTotal + progress.downloadTotal,
      value: progress.uploaded + progress.downloaded,
    });
    return status;
  };
  const shown = lastShown.then(show, show);
  lastShown = shown;
  return shown;
}

function describe({ progress: { activity, error }, needs }: Status): string {
  const refusal = needs.find((need) => need.error)?.error ?? (activity === "idle" ? error : undefined);
  if (refusal) return `Not syncing: ${refusal.message}`;
  if (activity === "up_to_date") return "Up to date";
  if (activity === "uploading" || activity === "downloading") return "Syncing";
  return error ? "Offline" : "Connecting";
}
