import { type Call, closed, type Join, type ToGuest, type ToHost } from "../browser/messages.js";
import { Kind, type Raw } from "../platform.js";
import type { Table } from "../types.js";
import type { Library } from "./library.js";
import type { Newcomer } from "./newcomer.js";
import type { SharedTablet } from "./shared.js";

const keyOf = ({ region, type }: Table) => JSON.stringify([region, type]);

/** What the host keeps for a guest that has joined: its running calls and its objects, which end when it leaves. */
export class Member {
  readonly send: (message: ToGuest) => void;
  /** It has a `refreshToken`. */
  readonly refreshes: boolean;
  /** Its call that waits to be asked for a token. */
  tokenCall: number | undefined;
  /** As in `Join`. */
  signedInAt: number;
  /** As in `Join`. */
  worksFor: string;
  /** As in `Join`. */
  refreshedAs: string;
  newcomer: Newcomer | undefined;
  /** Its call that waits for guests to say whose they are, and the messages behind that. */
  waiting: ToHost[] | undefined;
  /** Those messages are going ahead, and must not wait again. */
  released = false;
  /** It has been asked for a token while a call waited, and has given none. */
  silent = false;
  /** It has edited while nobody was known to be signed in. */
  owesAuthor = false;
  /** Its running calls of `live`. */
  readonly lives = new Set<number>();

  readonly #library: Library;
  readonly #tablet: SharedTablet;
  readonly #cancellers = new Map<number, number>(); // by the call's id
  readonly #objects = new Map<number, number>(); // the library's handles, by the guest's
  readonly #refused = new Map<number, Raw>(); // why a file was not begun, which only its next call tells the app
  readonly #writes = new Set<Promise<void>>(); // until each is answered
  readonly #watched: Map<string, Table>; // as in `Join`
  readonly #cameUnasked: boolean;
  #closing = false;
  #left = false;

  constructor(
    library: Library,
    tablet: SharedTablet,
    { settings, signedInAt, worksFor, refreshedAs, newcomer, tables }: Join,
    send: (message: ToGuest) => void,
  ) {
    this.#library = library;
    this.#tablet = tablet;
    this.refreshes = settings.refreshes;
    this.signedInAt = signedInAt;
    this.worksFor = worksFor;
    this.refreshedAs = refreshedAs;
    this.#cameUnasked = newcomer;
    this.#watched = new Map(tables.map((table) => [keyOf(table), table]));
    this.send = (message) => this.#left || send(message);
  }

  /** The user whom it was last known to be for, or "". */
  get user(): string {
    return this.worksFor || this.refreshedAs;
  }

  /** It has only a `refreshToken`, which has yet to give a token. */
  get unasked(): boolean {
    return this.#cameUnasked && !this.user;
  }

  /** Starts a call before it returns, unless its object has to be made anew. */
  async run(call: Call): Promise<Raw> {
    const canceller = this.#library.exports.canceller();
    this.#cancellers.set(call.id, canceller);
    if (call.method === "live") this.lives.add(call.id);
    if (call.ticket) void this.#tablet.call("setTicket", call.ticket); // the library keeps calls in order
    const handle = call.object === undefined ? this.#tablet.handle : this.#objects.get(call.object);
    const reply = await (handle ? this.#library.call(handle, call.method, call.request, canceller) : this.#remake(call, canceller));
    this.cancel(call.id);
    if (call.method === "changes") void this.#watchAll();
    else if (call.madeBy?.method === "changes" && reply[0] === Kind.json) this.#watch(JSON.parse(reply[2] as string) ?? []);
    return this.#adopt(call.id, reply);
  }

  /** Runs a call on an object that an earlier host made. */
  async #remake({ object = 0, madeBy, method, request }: Call, canceller: number): Promise<Raw> {
    if (!madeBy) return this.#refused.get(object) ?? closed;
    const made = await this.#library.call(this.#tablet.handle, madeBy.method, madeBy.request, canceller);
    if (this.#adopt(object, made)[0] === Kind.failed) return made;
    if (madeBy.method !== "changes") return this.#library.call(this.#objects.get(object) ?? made[1], method, request, canceller);
    // Any table may have changed in between.
    await this.#watchAll();
    return [Kind.json, 0, JSON.stringify([...this.#watched.values()])];
  }

  #watch(tables: Table[]): void {
    const news: Table[] = [];
    for (const { region, type } of tables) {
      const table = { region, type };
      if (!this.#watched.has(keyOf(table))) news.push(table);
      this.#watched.set(keyOf(table), table);
    }
    if (news.length > 0) this.send({ tables: news });
  }

  /** Adds the tables that the app or the office needs, or that have an edit or a problem. A suspended store tells only of the first. */
  async #watchAll(): Promise<void> {
    const read = async <T>(method: string): Promise<T | undefined> => {
      const [kind, , text] = await this.#tablet.call(method);
      return kind === Kind.json ? JSON.parse(text as string) : undefined;
    };
    this.#watch([
      ...((await read<Table[]>("needs")) ?? []),
      ...((await read<{ needs: { need: Table }[] }>("status"))?.needs.map(({ need }) => need) ?? []),
      ...((await read<{ edits: Table[] }[]>("unsaved"))?.flatMap(({ edits }) => edits) ?? []),
      ...((await read<{ edit: Table }[]>("problems"))?.map(({ edit }) => edit) ?? []),
    ]);
  }

  /** Gives the object in a reply the guest's number. */
  #adopt(object: number, [kind, handle, payload]: Raw): Raw {
    if (handle === 0) return [kind, 0, payload];
    if (this.#left || this.#objects.has(object)) this.#library.exports.release(handle);
    else this.#objects.set(object, handle);
    return [kind, object, payload];
  }

  refuse({ id, method }: Call, reply: Raw): void {
    if (method === "addFile") this.#refused.set(id, reply);
    this.send({ id, reply });
  }

  cancel(id: number): void {
    this.#library.exports.release(this.#cancellers.get(id) ?? 0);
    this.#cancellers.delete(id);
    this.lives.delete(id);
  }

  release(object: number): void {
    this.#library.exports.release(this.#objects.get(object) ?? 0);
    this.#objects.delete(object);
    this.#refused.delete(object);
  }

  /** While it closes, it only finishes what it has begun. */
  takes({ object, method }: Call): boolean {
    return !this.#closing || object !== undefined || method === "answerToken";
  }

  track({ object, method }: Call, answered: Promise<void>): void {
    if (object === undefined ? this.#library.exports.reads.includes(method) && method !== "outcome" : method !== "finish") return;
    this.#writes.add(answered);
    void answered.then(() => this.#writes.delete(answered));
  }

  /** Waits until its writes have been answered. */
  async close(): Promise<void> {
    this.#closing = true;
    await this.#tablet.call("needs"); // any read waits for a file that is being added
    await Promise.all(this.#writes);
  }

  leave(): void {
    this.#left = true;
    for (const id of this.#cancellers.keys()) this.cancel(id);
    for (const object of this.#objects.keys()) this.release(object);
  }
}
