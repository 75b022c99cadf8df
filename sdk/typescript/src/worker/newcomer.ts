import { userOf } from "../browser/immediate.js";
import { authored, failure, signsIn, type ToHost } from "../browser/messages.js";
import type { Raw } from "../platform.js";
import { isRefresh } from "./refresher.js";
import type { SharedTablet } from "./shared.js";

/** How long a newcomer's calls wait for its `refreshToken`, in milliseconds. */
export const newcomerTimeout = 5000;
/** How long another guest's edits wait for it once it has failed. It is as long as the library waits for an author. */
export const silentTimeout = 250;

const downloads = /^(sync|live$|fetch$)/;
const unknownUser = failure("no_token", "the store is open in another tab, and this one has not said who its user is");

/**
 * A guest that has only a `refreshToken`, while the app has named a user in another tab, or another than its last has signed in.
 * It may be somebody else's, so it neither edits nor syncs before it has been asked.
 */
export class Newcomer {
  readonly #tablet: SharedTablet;
  readonly #ask: () => void;
  #held: ToHost[] = [];
  known = false;

  /** `ask` must lead to `answered`. */
  constructor(tablet: SharedTablet, ask: () => void) {
    this.#tablet = tablet;
    this.#ask = ask;
  }

  /** Keeps a message back if it has to wait for the answer, or comes behind one that does. */
  holds(message: ToHost): boolean {
    if (this.known || ("call" in message && isRefresh(message.call))) return false;
    if (this.#held.length === 0) {
      const method = methodOf(message);
      this.known = signsIn.test(method);
      if (!authored.test(method) && !downloads.test(method)) return false;
      this.#ask();
    }
    this.#held.push(message);
    return true;
  }

  /** Returns the messages that have waited, each with its refusal if it has one. */
  answered(token: string): [ToHost, Raw | undefined][] {
    const user = userOf(token);
    const refusal = this.#tablet.refusalOf(user, this.#tablet.registered);
    this.known = user !== "" && !refusal;
    return this.#held.splice(0).map((message) => {
      const method = methodOf(message);
      this.known ||= signsIn.test(method);
      if (this.known) return [message, undefined];
      return [message, authored.test(method) ? (refusal ?? unknownUser) : downloads.test(method) ? refusal : undefined];
    });
  }
}

function methodOf(message: ToHost): string {
  return "call" in message ? message.call.method : "";
}
