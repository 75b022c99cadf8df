import { absent, type Changes, filesIn, type LocalRecord, type Problem, stringify, type Tablet } from "@grouplog/client";
import { titleOf } from "./orders";
import { find, removal, showList } from "./page";
import { showPhotos } from "./photo";

/** Lists the edits that have not applied as they were made, until their author dismisses each or sends it again. */
export async function showProblems(tablet: Tablet, user: string): Promise<void> {
  const withOrder = async (problem: Problem) => ({ ...problem, order: problem.edit.region ? await tablet.get(problem.edit) : undefined });
  const show = async () =>
    showList("problems", await Promise.all((await tablet.problems()).map(withOrder)), (item, { order, ...problem }) => {
      const { id, code, edit, lost, author } = problem;
      const partly = ["overwrote", "kept_server", "removed"].includes(code);
      const values = partly ? lost : isClaim(problem) ? {} : (edit.fields ?? {});
      // On a shared browser, this may be the only copy of somebody else's work.
      const others = author !== "" && author !== user;
      const heading = others ? `${author} must sign in here to settle this work of theirs:` : explain(problem, order);
      find("h3", item).textContent = order ? titleOf(order) : String(edit.fields?.summary ?? `Order ${edit.id}`);
      find("p", item).textContent = [heading, ...describe(values)].join("\n");
      showPhotos(find(".photos", item), filesIn(values), (file) => tablet.fetch(edit, file));
      find(".dismiss", item).hidden = others;
      find(".dismiss", item).onclick = removal(() => tablet.resolve(id));
      // A note or a photo is worth sending though the claim before it has failed. Appending it replaces nothing.
      find(".again", item).hidden = others || !order || code !== "aborted" || edit.op !== "append";
      find(".again", item).onclick = removal(() => tablet.resolve(id, edit));
    });
  const follow = async () => {
    for await (const _ of tablet.changes()) await show();
  };
  await Promise.all([follow(), show()]);
}

const isClaim = ({ edit }: Problem) => edit.fields?.assignee !== undefined;

const reasons: { [code: string]: string } = {
  overwrote: "Your change replaced someone else's. Theirs was:",
  kept_server: "Someone else's change was kept. Yours was:",
  removed: "Someone else removed what you changed. Yours was:",
  deleted: "The order was deleted. This work of yours was not saved:",
  moved: "The order was moved to another region. This work of yours was not saved:",
  aborted: "An earlier step failed, so this work of yours was not saved:",
};

function explain(problem: Problem, order: LocalRecord | undefined): string {
  const { kind, code, message, author } = problem;
  if (kind === "parked") return `This may not have been saved (${message}):`;
  if (code !== "precondition_failed") return reasons[code] ?? `This was not saved (${message}):`;
  if (!order) return "The order is gone.";
  const { status, assignee } = order.fields;
  if (!isClaim(problem) && assignee !== author) return "The order is no longer yours. This was not saved:";
  if (!isClaim(problem)) return `Someone else changed the order, which is ${status} now. This was not saved:`;
  if (!assignee || (status !== "open" && status !== "claimed")) return `It could not be claimed, and is ${status} now.`;
  return assignee === author ? "It had been assigned to you already." : "Someone else claimed it first.";
}

/** Puts all but the photos into words. */
function describe(values: Changes): string[] {
  const words = (value: unknown): string => (Array.isArray(value) ? value.map(words).join("; ") : typeof value === "string" ? value : stringify(value));
  return Object.entries(values)
    .filter(([name, value]) => filesIn({ [name]: value }).length === 0)
    .map(([name, value]) => `${name}: ${value === absent || value instanceof Uint8Array ? "…" : words(value)}`);
}
