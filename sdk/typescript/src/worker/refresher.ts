import { Kind } from "../platform.js";
import type { Library } from "./library.js";
import type { Member } from "./member.js";
import type { SharedTablet } from "./shared.js";

/** Passes each of the library's requests for a token to one guest, and to another if that leaves without answering. */
export class Refresher {
  readonly #tablet: SharedTablet;
  readonly #members: ReadonlyMap<string, Member>;
  #pending: { request: number; asked?: Member } | undefined;

  constructor(library: Library, tablet: SharedTablet, members: ReadonlyMap<string, Member>) {
    this.#tablet = tablet;
    this.#members = members;
    void this.#follow(library);
  }

  async #follow(library: Library): Promise<void> {
    const [, stream] = await this.#tablet.call("tokenRequests");
    for (;;) {
      const [kind, , request] = await library.call(stream, "next");
      if (kind !== Kind.json) return;
      this.#pending = { request: Number(request) };
      this.dispatch();
    }
  }

  /** Call it when a guest has left, or has begun to wait. */
  dispatch(): void {
    const [pending, able] = [this.#pending, [...this.#members.values()].filter((member) => member.refreshes)];
    if (!pending || (pending.asked && able.includes(pending.asked))) return;
    const { request } = pending;
    const waiting = able.findLast((member) => member.tokenCall !== undefined);
    if (waiting?.tokenCall !== undefined) {
      waiting.send({ id: waiting.tokenCall, reply: [Kind.json, 0, String(request)] });
      waiting.tokenCall = undefined;
      pending.asked = waiting;
    } else if (able.length === 0) {
      const { token } = this.#tablet;
      void this.#tablet.call("answerToken", token ? { request, token } : { request, error: "no token has been set" });
      this.#pending = undefined;
    }
  }

  /** Notes a guest's answer. */
  answered({ request, token }: { request: number; token?: string }): void {
    if (request !== this.#pending?.request) return;
    this.#pending = undefined;
    if (typeof token === "string" && token) this.#tablet.refreshed(token);
  }
}
