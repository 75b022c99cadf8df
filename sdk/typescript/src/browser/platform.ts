// The library in a browser. messages.ts says how it is laid out.
import { type Bytes, type Core, Kind, type Listener, type Platform, type Raw } from "../platform.js";
import { Guest } from "./guest.js";
import { filesIn, userOf } from "./immediate.js";
import { closed, failure, type Settings } from "./messages.js";

function parse(request: Uint8Array) {
  return JSON.parse(new TextDecoder().decode(request));
}

function refusalOf({ path, profile }: Settings): Raw | undefined {
  if (!path) return failure("invalid_request", "the store needs a name");
  if (profile)
    return failure("invalid_request", "a browser cannot read a profile's file: give its addresses as `servers`, and its `token`");
  if (!isSecureContext) return failure("failed", "a page can keep a store only if it comes over HTTPS, or from localhost");
  return undefined;
}

function connect(listener: Listener): Core {
  const guests = new Map<number, Guest>(); // by the tablet's handle
  const cancellers = new Map<number, () => void>();
  let lastOwnId = 0; // they are negative, unlike the caller's
  const answer: Listener = (...reply) => queueMicrotask(() => listener(...reply)); // never before `start` has returned

  const open = (id: number, settings: Settings) => {
    const refusal = refusalOf(settings);
    if (refusal) return answer(id, ...refusal);
    void platform.persist();
    guests.set(id, new Guest(id, settings, answer, () => guests.delete(id)));
  };
  const start: Core["start"] = (handle, method, request, id, canceller) => {
    if (method === "open") return open(id, parse(request));
    const guest = guests.get(handle) ?? [...guests.values()].find((guest) => guest.objects.has(handle));
    if (!guest) return answer(id, ...closed);
    if (canceller !== 0) cancellers.set(canceller, () => guest.cancel(id));
    guest.start(handle, { id, method, request: new Uint8Array(request) }); // a message would carry all of a view's buffer
  };
  return {
    start,
    canceller: () => --lastOwnId,
    call(handle, method, request) {
      if (method === "userOf") return [Kind.json, 0, JSON.stringify(userOf(parse(request)))];
      if (method === "filesIn") return [Kind.json, 0, JSON.stringify(filesIn(parse(request).json))];
      if (method !== "addFile") return failure("invalid_request", `a page cannot block: use \`await tablet.${method}(...)\``);
      start(handle, method, request, --lastOwnId, 0);
      return [Kind.json, lastOwnId, "null"];
    },
    release(handle) {
      cancellers.get(handle)?.();
      cancellers.delete(handle);
      for (const guest of guests.values()) guest.release(handle);
    },
    // The browser lets go of a page's locks when it ends, which tells the host.
    own: () => ({}),
    keepAlive() {},
  };
}

export const platform: Platform = {
  connect,
  // Only a page may ask, and not its workers.
  persist: () => navigator.storage.persist?.().catch(() => false) ?? platform.persisted(),
  persisted: () => navigator.storage.persisted().catch(() => false),
  fromText: (text) => new TextEncoder().encode(text),
  fromBase64: (text) => Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0)) as Bytes,
  toBase64: (bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join("")),
  allocate: (size) => new Uint8Array(size) as Bytes,
};
