// The little that this app needs in place of a framework.

export function find<T extends HTMLElement = HTMLElement>(selector: string, within: ParentNode = document): T {
  return within.querySelector(selector) as T;
}

export function showError(error: unknown): void {
  find("#error").textContent = error instanceof Error ? error.message : String(error);
}

/** Makes an event's handler, which shows its failure. */
export function action(work: () => Promise<unknown>): (event: Event) => void {
  return (event) => {
    event.preventDefault();
    showError("");
    work().catch(showError);
  };
}

/** Saves the text that is entered in a form. If that fails, the text stays there. */
export function onEntry(form: HTMLElement, save: (text: string) => Promise<void>): void {
  const input = find<HTMLInputElement>("input", form);
  form.onsubmit = action(async () => {
    const text = input.value;
    input.value = "";
    await save(text).catch((error) => {
      input.value = text;
      throw error;
    });
  });
}

/** Shows items in a list, from its template. An item keeps its element, and with it whatever is being typed there. */
export function showList<T extends { id: string | number }>(name: string, items: T[], fill: (element: HTMLElement, item: T) => void): void {
  const list = find(`#${name}`);
  const elementId = ({ id }: T) => `${name}:${id}`;
  const wanted = new Set(items.map(elementId));
  for (const element of [...list.children]) if (!wanted.has(element.id)) element.remove();
  const blank = find("li", find<HTMLTemplateElement>(`#${name}-item`).content);
  for (const [at, item] of items.entries()) {
    const element = document.getElementById(elementId(item)) ?? (blank.cloneNode(true) as HTMLElement);
    element.id = elementId(item);
    if (list.children[at] !== element) list.insertBefore(element, list.children[at] ?? null);
    fill(element, item);
  }
}
