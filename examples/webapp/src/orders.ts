import { append, filesIn, type LocalRecord, patch, put, type Tablet } from "@grouplog/client";
import { action, find, onEntry, showList } from "./page";

export const orders = { region: "north", type: "order" };

export function titleOf({ id, fields }: LocalRecord): string {
  return String(fields.summary ?? id);
}

export async function showOrders(tablet: Tablet, user: string): Promise<void> {
  await tablet.index("assignee");
  await tablet.index("status");
  onEntry(find("#report"), (summary) => tablet.apply(put({ ...orders, id: crypto.randomUUID() }, { summary, status: "open" })));

  const follow = async (list: string, field: string, value: string, fill: (item: HTMLElement, order: LocalRecord) => void) => {
    const where = `region = ? AND type = ? AND field(fields, '${field}') = ? ORDER BY field(fields, 'summary'), id LIMIT 200`;
    for await (const found of tablet.watchSelect(where, [orders.region, orders.type, value])) showList(list, found, fill);
  };
  await Promise.all([
    follow("mine", "assignee", user, (item, order) => fillMine(tablet, item, order)),
    follow("unclaimed", "status", "open", (item, order) => {
      find("h3", item).textContent = titleOf(order);
      // If someone else claims it first, the condition fails on the server and the claim comes back as a problem.
      const claim = patch(order, { status: "claimed", assignee: user }, { require: { status: "open" } });
      find("button", item).onclick = action(() => tablet.apply(claim));
    }),
  ]);
}

function fillMine(tablet: Tablet, item: HTMLElement, order: LocalRecord): void {
  find("h3", item).textContent = titleOf(order);
  find(".state", item).textContent = order.state === "pending" ? "not sent yet" : "";
  find(".notes", item).textContent = Array.isArray(order.fields.notes) ? order.fields.notes.join("\n") : "";
  onEntry(find("form", item), (note) => tablet.apply(append(order, { notes: note })));

  const done = find<HTMLInputElement>(".done", item);
  done.checked = order.fields.status === "done";
  done.onchange = action(() => tablet.apply(patch(order, { status: done.checked ? "done" : "claimed" })));

  const camera = find<HTMLInputElement>(".photo", item);
  camera.onchange = action(async () => {
    for (const photo of camera.files ?? []) await tablet.attach(order, "photo", photo.name, photo);
    camera.value = "";
  });
  void showPhoto(tablet, find("img", item), order);
}

async function showPhoto(tablet: Tablet, image: HTMLImageElement, order: LocalRecord): Promise<void> {
  const [photo] = filesIn({ photo: order.fields.photo ?? null });
  if (image.dataset.file === (photo?.$file ?? "")) return;
  image.dataset.file = photo?.$file ?? "";
  image.hidden = true;
  if (!photo) return;
  try {
    const reader = await tablet.fetch(order, photo);
    const bytes = await reader.read().finally(() => reader.close());
    if (image.dataset.file !== photo.$file) return;
    URL.revokeObjectURL(image.src);
    image.src = URL.createObjectURL(new Blob([bytes]));
    image.hidden = false;
  } catch {
    delete image.dataset.file; // its author may not have uploaded it yet, so the next change tries again
  }
}
