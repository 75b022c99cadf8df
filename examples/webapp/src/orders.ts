import { absent, append, filesIn, type LocalRecord, patch, put, type Tablet } from "@grouplog/client";
import { draftsOf, onEntry } from "./drafts";
import { action, find, removal, showList } from "./page";
import { showPhotos } from "./photo";
import { showStatus } from "./progress";

export const orders = { region: "north", type: "order" };

export function titleOf({ id, fields }: LocalRecord): string {
  return String(fields.summary ?? id);
}

export async function showOrders(tablet: Tablet, user: string): Promise<void> {
  const report = (summary: string) => tablet.apply(put({ ...orders, id: crypto.randomUUID() }, { summary, status: "open" }));
  onEntry(find("#report"), user, { id: "", title: "" }, report); // before any wait, since the form is on the screen already
  await tablet.index("assignee");
  await tablet.index("status");

  const follow = async (condition: string, value: string, show: (found: LocalRecord[]) => void) => {
    const where = `region = ? AND type = ? AND ${condition} ORDER BY field(fields, 'summary'), id`;
    for await (const found of tablet.watchSelect(where, [orders.region, orders.type, value])) {
      await showStatus(tablet); // first, or an edit would appear while the page still says that nothing is left to send
      show(found);
    }
  };
  await Promise.all([
    follow("field(fields, 'assignee') = ?", user, (found) =>
      showList("mine", [...leftWithDrafts(user, found), ...found], (item, order) => fillMine(tablet, user, item, order)),
    ),
    follow("field(fields, 'status') = ? AND coalesce(field(fields, 'assignee'), '') = ''", "open", (found) =>
      showList("unclaimed", found, (item, order) => {
        find("h3", item).textContent = titleOf(order);
        // If someone else gets it first, the condition fails on the server and the claim comes back as a problem.
        const require = { status: "open", assignee: order.fields.assignee === undefined ? absent : order.fields.assignee } as const;
        find("button", item).onclick = removal(() => tablet.apply(patch(order, { status: "claimed", assignee: user }, { require, from: order })));
      }),
    ),
  ]);
}

const takenAway = "no longer yours";

/** Stand-ins for the orders that were taken from the user while a note was being typed. */
function leftWithDrafts(user: string, mine: LocalRecord[]): LocalRecord[] {
  return draftsOf(user)
    .filter(({ id }) => id && !mine.some((order) => order.id === id))
    .map(({ id, title }) => ({ ...orders, id, place: "", state: "synced", fields: { summary: title, status: takenAway } }));
}

let lastNote: Promise<unknown> = Promise.resolve();

/** Only a list can be appended to, and the office has written plain text. Notes take turns, so that each sees the one before. */
function addToText(tablet: Tablet, order: LocalRecord, note: string): Promise<void> {
  const added = lastNote.then(async () => {
    const from = await tablet.get(order);
    const notes = from?.fields.notes;
    await tablet.apply(typeof notes === "string" ? patch(order, { notes: [notes, note] }, { from }) : append(order, { notes: note }));
  });
  lastNote = added.catch(() => {});
  return added;
}

function fillMine(tablet: Tablet, user: string, item: HTMLElement, order: LocalRecord): void {
  const { status, notes } = order.fields;
  const active = !["cancelled", "closed", takenAway].includes(String(status));
  find("h3", item).textContent = titleOf(order);
  find(".state", item).textContent = !active ? String(status) : order.state === "pending" ? "not sent yet" : "";
  find(".notes", item).textContent = [notes].flat().join("\n");
  const addNote = (note: string) => (typeof notes === "string" ? addToText(tablet, order, note) : tablet.apply(append(order, { notes: note })));
  onEntry(find("form", item), user, { id: order.id, title: titleOf(order) }, addNote);

  const done = find<HTMLInputElement>(".done", item);
  done.checked = status === "done";
  done.disabled = !active;
  // A cancellation or a reassignment may be on its way.
  const require = { status: status === undefined ? absent : status, assignee: user } as const;
  const errors = find(".error", item);
  done.onchange = action(() => tablet.apply(patch(order, { status: done.checked ? "done" : "claimed" }, { require, from: order })), errors);

  const camera = find<HTMLInputElement>(".photo", item);
  camera.onchange = action(async () => {
    const [photo] = camera.files ?? [];
    camera.value = "";
    if (!photo) return;
    if (!photo.type.startsWith("image/")) throw new Error(`${photo.name} is not a photo.`);
    // An append replaces nobody else's photo, however late it arrives.
    await tablet.apply(append(order, { photos: await tablet.addFile(photo.name, photo) }));
  }, errors);
  showPhotos(find(".photos", item), filesIn(order.fields), (photo) => tablet.fetch(order, photo));
}
