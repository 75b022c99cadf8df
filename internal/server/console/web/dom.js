// Building blocks of the page. A string always becomes a text node, never markup.

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const span = (className, ...children) => element("span", { className }, ...children);

export const link = (text, onclick) => element("button", { type: "button", className: "link", onclick }, text);

// table takes columns as {heading: cell(row)}. A heading that starts with # is of numbers.
export function table(rows, columns) {
  if (rows.length === 0) return "";
  const line = (tag, content) =>
    element("tr", {}, ...Object.entries(columns).map(([name, cell]) => {
      const heading = name.replace("#", "");
      const made = element(tag, { className: name === heading ? "" : "number" }, content(heading, cell));
      made.dataset.heading = heading; // for a narrow window, which shows each row as a list
      return made;
    }));
  return element("table", {},
    element("thead", {}, line("th", (heading) => heading)),
    element("tbody", {}, ...rows.map((row) => line("td", (_, cell) => cell(row)))));
}

// busy shows on a button that its request is under way. It and the others given take no click until that has ended.
export async function busy(button, work, others = []) {
  const buttons = [button, ...others];
  button.ariaBusy = "true";
  for (const each of buttons) each.disabled = true;
  try {
    await work();
  } finally {
    button.ariaBusy = null;
    for (const each of buttons) each.disabled = false;
  }
}

// onSubmit lets a form be sent again while it waits, since the last request counts.
export function onSubmit(form, act) {
  const button = form.querySelector("button:not([type])");
  let waiting = 0;
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    waiting++;
    button.ariaBusy = "true";
    await act();
    if (--waiting === 0) button.ariaBusy = null;
  });
}

// typed returns a name without the spaces that pasting brings. One that the page has put there keeps its own.
export function typed(input) {
  if (input.value !== input.dataset.shown) input.value = input.value.trim();
  return input.value;
}
