// The little that this app needs in place of a framework.

export function find<T extends HTMLElement = HTMLElement>(selector: string, within: ParentNode = document): T {
  return within.querySelector(selector) as T;
}

export function showError(error: unknown, place = find("#error")): void {
  place.textContent = error instanceof Error ? error.message : String(error);
}

export function count(number: number, noun: string): string {
  return number === 0 ? "" : `${number} ${noun}${number === 1 ? "" : "s"}`;
}

/** Makes an event's handler, which shows its failure. */
export function action(work: () => Promise<unknown>, errorPlace?: HTMLElement): (event: Event) => void {
  return (event) => {
    event.preventDefault();
    showError("", errorPlace);
    work().catch((error) => showError(error, errorPlace));
  };
}

const doubleTapMs = 600;
let deafUntil = 0;

/** `action` for a button that takes its card away. The second tap of a double one would land on whatever moves up. */
export function removal(work: () => Promise<unknown>): (event: Event) => void {
  return (event) => {
    deafUntil = event.timeStamp + doubleTapMs;
    action(work)(event);
  };
}

function dropSecondTap(event: MouseEvent): void {
  const undoesTick = event.detail > 1 && (event.target as Element).closest("label:has([type=checkbox])");
  if (event.timeStamp >= deafUntil && !undoesTick) return;
  event.preventDefault();
  event.stopPropagation();
}
addEventListener("click", dropSecondTap, { capture: true });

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
    // An element that is moved loses the focus, so the others go around it.
    if (element.contains(document.activeElement)) while (list.children[at] !== element) list.append(list.children[at] as Element);
    if (list.children[at] !== element) list.insertBefore(element, list.children[at] ?? null);
    fill(element, item);
    hideUnlessSought(element);
  }
}

const search = find<HTMLInputElement>("[name=search]");
search.oninput = () => document.querySelectorAll<HTMLElement>("main li").forEach(hideUnlessSought);

function hideUnlessSought(card: HTMLElement): void {
  card.hidden = !find("h3", card).textContent.toLowerCase().includes(search.value.trim().toLowerCase());
}
