import { Kind, type Listener, type Raw } from "../platform.js";
import type { Table } from "../types.js";
import { userOf } from "./immediate.js";
import {
  type Announcement,
  authored,
  type Call,
  closed,
  digestOf,
  done,
  failure,
  gone,
  hold,
  protocol,
  type Request,
  type Session,
  type Settings,
  type SignIn,
  type Standing,
  signedIn,
  signInOf,
  signsIn,
  storeName,
  type ToGuest,
  type ToHost,
  tabLock,
  tokenLock,
} from "./messages.js";
import { isHeldHere, isStopped } from "./pulse.js";
import { Standby } from "./standby.js";
import { beginningOf, Tickets } from "./tickets.js";

/** The writes that may be made twice. */
const repeatable = /^(set[A-Z]|index|dropIndex$|removeFile$|suspend$|resume$)/;
/** The methods whose object can be made anew. A query's pages and a file that is being written cannot. */
const resumable = /^(watch[A-Z]|(changes|progress|fileProgress|tokenRequests|syncFirst|fetch|openFile)$)/;
/** The methods, with their objects, that wait for a stopped host. They have no end that the app waits for. */
const patient = /^(watch[A-Z]|(changes|progress|fileProgress|tokenRequests|answerToken|live)$)/;
const isPatient = ({ method, madeBy }: Call) => patient.test(madeBy?.method ?? method);

const lostHost = "the tab that held the store has closed";
const unknownOutcome = failure("unknown_outcome", `${lostHost} during the call, which may have taken effect`);
const interrupted = failure("interrupted", `${lostHost}, and the call has had no effect`);
const stopped = failure("in_use", "the browser has stopped the tab that holds the store: show that tab, or close it");
const stoppedMidway = failure("unknown_outcome", "the browser has stopped the tab that holds the store, and the call may yet take effect");
const overtaken = failure("in_use", "another tab has signed in while this one was frozen");

/** One Tablet's link to the host of its store. It carries the tablet's calls and streams over to each new host. */
export class Guest {
  /** The objects that the app holds, with the call that made each. It is null for one that has ended with its host. */
  readonly objects = new Map<number, Request | null>();

  readonly #handle: number;
  readonly #settings: Settings;
  readonly #listener: Listener;
  readonly #forget: () => void;
  readonly #calls = new Map<number, Call>(); // unanswered; all but those in the outbox have been sent if the host is joined, and otherwise none
  /** What waits for a sign that the host is awake. */
  #outbox: ToHost[] = [];
  #probing: object | undefined;
  #watching = false;
  readonly #tickets = new Tickets();
  #token: { token: string; held: Promise<() => void> } | undefined;
  readonly #life = new AbortController();
  readonly #id = crypto.randomUUID();
  #arrivals = 0;
  #signedInAt = Date.now();
  #lastSignIn = 0; // the call's id
  /** The calls that were made before the last thaw, until it is known who is signed in now. */
  #slept: Call[] = [];
  #standby: Standby | undefined;
  #leave = () => {};
  #host: { name: string; reads: string[]; joined: boolean; send(message: ToHost): void } | undefined;
  #session: Session | undefined;
  #standing: Standing;
  readonly #tables: Table[] = [];
  #opened = false;
  #failure: Raw | undefined;

  /** The id of `open` becomes the tablet's handle. `forget` is called when that has no more use. */
  constructor(id: number, settings: Settings, listener: Listener, forget: () => void) {
    this.#handle = id;
    this.#settings = settings;
    const { token = "", user = "", refreshes } = settings;
    this.#standing = { newcomer: refreshes && !token && !user, worksFor: signedIn({ token, user }), refreshedAs: "" };
    this.#listener = listener;
    this.#forget = forget;
    const { signal } = this.#life;
    addEventListener("online", () => this.#send({ call: { id: 0, method: "linkUp", request: new Uint8Array() } }), { signal });
    globalThis.document?.addEventListener("freeze", () => this.#leave(), { signal });
    globalThis.document?.addEventListener("resume", () => this.#arrive(), { signal, capture: true }); // before the app's own
    const present = hold(tabLock(settings.path, this.#id)).catch(() => () => {}); // `#arrive` reports a page that gets no locks
    signal.addEventListener("abort", () => present.then((release) => release()));
    this.#keepToken(token);
    this.#arrive();
  }

  start(handle: number, call: Call): void {
    const madeBy = this.objects.get(handle);
    if (this.#failure || madeBy === null) {
      this.#listener(call.id, ...(call.method === "close" ? done : (this.#failure ?? interrupted)));
      return;
    }
    if (signsIn.test(call.method)) [this.#signedInAt, this.#lastSignIn] = [Date.now(), call.id];
    if (authored.test(call.method)) call.made = { at: Date.now(), by: this.#author() };
    if (madeBy) call.object = handle;
    if (madeBy && resumable.test(madeBy.method)) call.madeBy = madeBy;
    if (call.method === "addFile") this.objects.set(call.id, call); // its caller does not wait for the reply
    this.#tickets.issue(call);
    this.#calls.set(call.id, call);
    this.#send({ call });
  }

  #author(): string {
    const { newcomer, worksFor, refreshedAs } = this.#standing;
    const due = this.#calls.get(this.#lastSignIn);
    if (due) return signedIn(signInOf(due));
    return worksFor || refreshedAs || (newcomer || !this.#session ? "" : signedIn(this.#session.signIn));
  }

  cancel(id: number): void {
    if (this.#calls.get(id)?.method === "outcome") return; // its write may have taken effect
    if (!this.#host?.joined) this.#answer(id, failure("cancelled", "the call was cancelled"));
    else if (this.#calls.has(id)) this.#send({ cancel: id });
  }

  release(object: number): void {
    if (!this.objects.delete(object)) return;
    this.#endFile(object);
    this.#send({ release: object });
    if (this.#host?.joined) return;
    for (const call of this.#calls.values()) if (call.id === object || call.object === object) this.#answer(call.id, closed);
  }

  #send(message: ToHost): void {
    if (this.#host?.joined) this.#outbox.push(message);
    if (isHeldHere(storeName(this.#settings.path))) this.#flush();
    else void this.#probe();
  }

  #flush(): void {
    for (const message of this.#outbox.splice(0)) this.#host?.send(message);
    void this.#watchHost();
  }

  /** Notices a host that is stopped while it has calls. */
  async #watchHost(): Promise<void> {
    const store = storeName(this.#settings.path);
    if (this.#watching || isHeldHere(store)) return;
    this.#watching = true;
    const isAwaited = () => !isHeldHere(store) && [...this.#calls.values()].some((call) => !isPatient(call));
    while (isAwaited()) {
      await new Promise((resolve) => setTimeout(resolve, 1000));
      const host = this.#host;
      if (isAwaited() && (await isStopped(store).catch(() => false)) && host === this.#host) this.#giveUp();
    }
    this.#watching = false;
  }

  /** Sends the outbox if the host is awake. It goes on until one is joined. */
  async #probe(): Promise<void> {
    if (this.#probing) return;
    const probe = {};
    this.#probing = probe;
    for (;;) {
      const asleep = await isStopped(storeName(this.#settings.path)).catch(() => false);
      if (this.#probing !== probe || this.#failure) return;
      if (asleep) this.#giveUp();
      else this.#flush();
      if (this.#host?.joined && this.#outbox.length === 0) break;
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
    this.#probing = undefined;
  }

  #unsent(): Set<Call> {
    return new Set(this.#host?.joined ? this.#outbox.flatMap((message) => ("call" in message ? message.call : [])) : this.#calls.values());
  }

  /** Ends the calls that wait for a stopped host. It will make the writes that it has, if it wakes. */
  #giveUp(): void {
    if (!this.#opened) this.#end(stopped);
    const unsent = this.#unsent();
    for (const call of this.#calls.values()) {
      if (isPatient(call)) continue;
      const { id, method, object, madeBy } = call;
      const holder = unsent.has(call) ? undefined : this.#host;
      const writes = holder && (object === undefined ? !holder.reads.includes(method) && method !== "addFile" : method === "finish");
      if (!madeBy && this.objects.has(object ?? id)) this.objects.set(object ?? id, null); // a file must not go on without a piece
      if (!writes) holder?.send({ cancel: id });
      this.#answer(id, method === "close" ? done : writes || method === "outcome" ? stoppedMidway : stopped);
    }
    this.#outbox = this.#outbox.filter((message) => !("call" in message) || this.#calls.has(message.call.id));
  }

  /** Lets a host tell that the token is only frozen, and has not gone with its tab. */
  #keepToken(token: string): void {
    if (token === this.#token?.token) return;
    void this.#token?.held.then((release) => release());
    const held = digestOf(token).then((digest) => (digest ? hold(tokenLock(this.#settings.path, digest), "shared") : () => {}));
    this.#token = { token, held: held.catch(() => () => {}) }; // `#arrive` reports a page that gets no locks
  }

  #startWorker(): void {
    this.#standby = new Standby(this.#settings.path, (failure) => {
      if (failure) this.#end(failure);
      else if (!this.#failure) this.#startWorker();
    });
  }

  /** Takes a name, and follows the store's hosts until `#leave`. */
  #arrive(): void {
    this.#startWorker();
    void this.#probe();
    for (const call of this.#calls.values()) if (call.method === "outcome") this.#inquire(call); // it may have slept for too long
    this.#slept = [...this.#calls.values()];
    const name = `${this.#id}/${++this.#arrivals}`;
    const [inbox, hosts, held] = [new BroadcastChannel(name), new BroadcastChannel(storeName(this.#settings.path)), hold(name)];
    let present = true;
    inbox.onmessage = ({ data: [from, message] }) => from === this.#host?.name && this.#receive(message);
    this.#leave = () => {
      present = false;
      inbox.close();
      hosts.close();
      held.then((release) => release()).catch(() => {});
      this.#loseHost();
    };
    held.then(
      () => {
        hosts.onmessage = ({ data }) => data && this.#join(name, data);
        if (present) hosts.postMessage(null);
      },
      (error) => this.#end(failure("failed", `the browser lets this page store nothing: ${error}`)),
    );
  }

  #join(guest: string, { host: name, reads, protocol: spoken }: Announcement): void {
    if (name === this.#host?.name) return;
    if (spoken !== protocol) {
      this.#end(failure("in_use", "the store is open in a tab with another release of the library"));
      return;
    }
    this.#loseHost();
    const channel = new BroadcastChannel(name);
    const host = { name, reads, joined: false, send: (message: ToHost) => channel.postMessage([guest, message]) };
    this.#host = host;
    host.send({
      join: {
        settings: this.#settings,
        session: this.#session,
        signedInAt: this.#signedInAt,
        thawed: this.#arrivals > 1,
        tables: this.#tables,
        ...this.#standing,
      },
    });
    void gone(name).then(() => {
      channel.close();
      if (this.#host !== host) return;
      this.#loseHost();
      void this.#probe();
    });
  }

  /** Fails the calls that the next host cannot be given, or has it say what became of them. */
  #loseHost(): void {
    const [host, unsent] = [this.#host, this.#unsent()];
    this.#host = undefined;
    this.#outbox = [];
    if (!host?.joined) return;
    for (const [object, madeBy] of this.objects) if (madeBy && !resumable.test(madeBy.method)) this.objects.set(object, null);
    for (const call of this.#calls.values()) {
      const { id, method, object, madeBy } = call;
      const again = host.reads.includes(method) || repeatable.test(method) || (unsent.has(call) && method !== "addFile");
      if (object === undefined ? again || method === "close" : madeBy) continue;
      if (object === undefined ? method === "addFile" : method !== "finish") this.#answer(id, interrupted);
      else this.#inquire(call);
    }
    const left = [...this.#calls.values()];
    if (left.some(({ ticket, about }) => ticket || about !== undefined)) return; // `close` waits for those
    for (const { id, method } of left) if (method === "close") this.#answer(id, done);
  }

  /** A file needs its ticket until the app has let go of it, and has had all its answers. */
  #endFile(object: number): void {
    if (!this.objects.has(object) && ![...this.#calls.values()].some((call) => beginningOf(call) === object)) this.#tickets.end(object);
  }

  #inquire(call: Call): void {
    const inquiry = this.#tickets.inquiry(call);
    if (inquiry) this.#calls.set(call.id, inquiry);
    else this.#answer(call.id, unknownOutcome);
  }

  #receive(message: ToGuest): void {
    if ("session" in message) this.#adopt(message.session, message.standing);
    else if ("tables" in message) this.#tables.push(...message.tables);
    else if ("reply" in message) this.#answer(message.id, message.reply);
    else if (message.joined[0] === Kind.failed) this.#end(message.joined);
    else if (this.#host) {
      this.#host.joined = true;
      this.#probing = undefined;
      for (const call of this.#calls.values()) this.#host.send({ call });
      void this.#watchHost();
      this.#finishOpening([Kind.json, this.#handle, "null"]);
    }
  }

  /** A call from before a freeze must neither undo a later sign-in, nor become the next user's. */
  #adopt(session: Session, standing: Standing): void {
    const [before, now] = [this.#session?.signIn ?? session.signIn, session.signIn];
    this.#session = session;
    this.#keepToken(now.token);
    this.#standing = standing;
    const otherUser = signedIn(before) !== signedIn(now);
    const slept = this.#slept.splice(0);
    const inForce = ({ token, user }: SignIn) =>
      token ? token === now.token || (!now.token && userOf(token) === now.user) : user === now.user;
    if (slept.some((call) => signsIn.test(call.method) && inForce(signInOf(call)))) return; // only its answer was lost
    let failing = otherUser;
    for (const { id, method } of slept) {
      failing ||= signsIn.test(method) && before.token !== now.token; // the edits behind it were meant for its user
      if (!failing || !(signsIn.test(method) || authored.test(method))) continue;
      if (this.objects.has(id)) this.objects.set(id, null);
      for (const call of this.#calls.values()) if (call.id === id || call.object === id) this.#answer(call.id, overtaken);
    }
  }

  #finishOpening(reply: Raw): void {
    if (!this.#opened) this.#listener(this.#handle, ...reply);
    this.#opened = true;
  }

  #answer(id: number, reply: Raw): void {
    const call = this.#calls.get(id);
    if (!call && reply[1] !== 0 && !this.objects.get(id)) this.#send({ release: id }); // it has been given up
    if (!call) return;
    this.#calls.delete(id);
    if (beginningOf(call) === id && call.method !== "addFile") this.#tickets.end(id);
    else this.#endFile(beginningOf(call));
    if (reply[1] !== 0 && call.method !== "addFile") this.objects.set(id, call);
    if (call.method === "close") this.#end(closed);
    this.#listener(id, ...reply);
  }

  #end(failure: Raw): void {
    if (this.#failure) return;
    this.#failure = failure;
    if (failure === closed || !this.#opened) this.#forget();
    this.#life.abort();
    this.#keepToken("");
    this.#standby?.retire();
    if (failure === closed) this.#host = undefined; // it has answered every call that it took
    this.#leave();
    this.#finishOpening(failure);
    for (const { id, method } of this.#calls.values())
      this.#answer(id, method === "close" ? done : method === "outcome" ? unknownOutcome : failure);
  }
}
