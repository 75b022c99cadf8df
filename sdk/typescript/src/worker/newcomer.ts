import { userOf } from "../browser/immediate.js";
import { authored, failure, signsIn, type ToHost } from "../browser/messages.js";
import type { Raw } from "../platform.js";
import { isRefresh } from "./refresher.js";
import type { SharedTablet } from "./shared.js";

/** How long a newcomer's calls wait for its `refreshToken`, in milliseconds. */
export const newcomerTimeout = 5000;
/** How long its reads, and another guest's calls, wait for it once it has failed. It is as long as the library waits for an author. */
export const silentTimeout = 250;

export const downloads = /^(sync|live$|fetch$)/;
/** The methods that show the signed-in user's records and work, or take that back. */
export const shows = /^(get|select|query|search|watch[A-Z].*|unsaved|problems|openFile|unsentFiles|withdraw|removeFile)$/;
const unknownUser = failure("no_token", "the store is open in another tab, and this one has not said who its user is");

/**
 * A guest that has only a `refreshToken`, while the app has named a user in another tab, or another than its last has signed in.
 * It may be somebody else's, so it neither edits nor syncs before it has been asked.
 */
export class Newcomer {
  readonly #tablet: SharedTablet;
  readonly #ask: (timeoutMs: number) => void;
  readonly #signedInAt: number;
  #silent = false;
  #held: ToHost[] = [];
  known = false;

  /** `ask` must lead to `answered`. */
  constructor(tablet: SharedTablet, signedInAt: number, ask: (timeoutMs: number) => void) {
    this.#tablet = tablet;
    this.#signedInAt = signedInAt;
    this.#ask = ask;
  }

  /** Keeps a message back if it has to wait for the answer, or comes behind one that does. */
  holds(message: ToHost): boolean {
    if (this.known || ("call" in message && isRefresh(message.call))) return false;
    if (this.#held.length === 0) {
      const method = methodOf(message);
      this.known = signsIn.test(method);
      const reads = this.#mayPry(method);
      if (!authored.test(method) && !downloads.test(method) && !reads) return false;
      this.#ask(reads && this.#silent ? silentTimeout : newcomerTimeout);
    }
    this.#held.push(message);
    return true;
  }

  /** A tab that is older than the sign-in shows what the new user may read. A newer one has its own user in front of it. */
  #mayPry(method: string): boolean {
    return shows.test(method) && !this.#tablet.hasChangedSince(this.#signedInAt);
  }

  /** Returns the messages that have waited, each with its refusal if it has one. */
  answered(token: string): [ToHost, Raw | undefined][] {
    const user = userOf(token);
    const refusal = this.#tablet.refusalOf(user, this.#tablet.registered);
    this.known = user !== "" && !refusal;
    this.#silent = user === "";
    return this.#held.splice(0).map((message) => {
      const method = methodOf(message);
      this.known ||= signsIn.test(method);
      if (this.known) return [message, undefined];
      if (authored.test(method)) return [message, refusal ?? unknownUser];
      return [message, downloads.test(method) || this.#mayPry(method) ? refusal : undefined];
    });
  }
}

function methodOf(message: ToHost): string {
  return "call" in message ? message.call.method : "";
}
