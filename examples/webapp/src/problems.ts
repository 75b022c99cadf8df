import { absent, type Problem, stringify, type Tablet } from "@grouplog/client";
import { titleOf } from "./orders";
import { action, find, showList } from "./page";

/** Lists the edits that have not applied as they were made, until each is dismissed. */
export async function showProblems(tablet: Tablet): Promise<void> {
  const titled = async (problem: Problem) => {
    const order = await tablet.get(problem.edit);
    return { ...problem, title: order ? titleOf(order) : problem.edit.id };
  };
  const show = async () =>
    showList("problems", await Promise.all((await tablet.problems()).map(titled)), (item, problem) => {
      find("h3", item).textContent = problem.title;
      find("p", item).textContent = explain(problem);
      find("button", item).onclick = action(() => tablet.resolve(problem.id));
    });
  const follow = async () => {
    for await (const _ of tablet.changes()) await show();
  };
  await Promise.all([follow(), show()]);
}

function explain({ kind, code, message, edit, lost }: Problem): string {
  if (code === "precondition_failed") return "Someone else claimed it first.";
  const values = Object.entries(kind === "conflict" ? lost : (edit.fields ?? {})).map(
    ([name, value]) => `${name}: ${value === absent || value instanceof Uint8Array ? "…" : stringify(value)}`,
  );
  return [kind === "conflict" ? "Someone else changed it too. This was not kept:" : `This was not saved (${message}):`, ...values].join("\n");
}
