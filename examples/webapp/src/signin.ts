// A real app has its servers built in, and gets tokens from its identity provider with `refreshToken`.
import { action, find, showError } from "./page";

export type SignIn = { servers: string; token: string; time?: number };

// localStorage would forget its last seconds if the browser were killed.
const file = async () => (await navigator.storage.getDirectory()).getFileHandle("sign-in.json", { create: true });

export async function lastSignIn(): Promise<SignIn | null> {
  return JSON.parse((await (await (await file()).getFile()).text()) || "null");
}

const otherTabs = new BroadcastChannel("sign-in");

/** Loads the page again when somebody signs in in another tab. A tab that was frozen meanwhile has heard nothing, and looks. */
export function followOtherTabs(current: SignIn | null): void {
  otherTabs.onmessage = () => location.reload();
  document.addEventListener("resume", async () => {
    if (JSON.stringify(await lastSignIn()) !== JSON.stringify(current)) location.reload();
  });
}

/** Shows the form, filled in from the link that has opened the page, or else as it was last. */
export async function askToSignIn(reason: unknown = ""): Promise<void> {
  const form = find<HTMLFormElement>("#sign-in");
  const offered = { ...(await lastSignIn()), ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) };
  history.replaceState(null, "", location.pathname);
  showError(reason);
  for (const input of form.querySelectorAll("input")) input.value = offered[input.name as "servers" | "token"] ?? "";
  form.hidden = false;
  const typed = (name: string) => find<HTMLInputElement>(`[name=${name}]`, form).value;
  form.onsubmit = action(() => save({ servers: typed("servers"), token: typed("token"), time: Date.now() }));
}

export function stopAsking(): void {
  find("#sign-in").hidden = true;
  showError("");
}

/** Says who is signed in. Work that has not been sent stays in the store, and waits for its author. */
export function offerSignOut(user: string, servers: string): void {
  Object.assign(find("#sign-out"), { hidden: false, textContent: `Sign out ${user}`, onclick: action(() => save({ servers, token: "" })) });
}

async function save(signIn: SignIn): Promise<void> {
  const writer = await (await file()).createWritable();
  await writer.write(JSON.stringify(signIn));
  await writer.close();
  otherTabs.postMessage(null);
  location.reload();
}
