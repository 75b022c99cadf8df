import { userOf } from "../browser/immediate.js";
import {
  type Announcement,
  authored,
  type Call,
  closed,
  done,
  failure,
  gone,
  hold,
  type Join,
  protocol,
  signedIn,
  signsIn,
  type ToGuest,
  type ToHost,
} from "../browser/messages.js";
import { Kind, type Raw } from "../platform.js";
import type { Disk } from "./disk.js";
import type { Library } from "./library.js";
import { Member } from "./member.js";
import { downloads, Newcomer, newcomerTimeout, shows, silentTimeout } from "./newcomer.js";
import { isRefresh, Refresher } from "./refresher.js";
import { SharedTablet } from "./shared.js";

const signedOut = failure("in_use", "another tab has signed this one's user out");
const signingIn = failure("in_use", "another tab has yet to say who is signed in");

/** Serves a store to its guests. It is open while any of them has it open. */
export class Host {
  readonly #name = crypto.randomUUID();
  readonly #library: Library;
  readonly #disk: Disk;
  readonly #end: () => void;
  readonly #guests = new Map<string, BroadcastChannel>(); // until each has gone, and so has had its last reply
  readonly #members = new Map<string, Member>();
  #open: { tablet: SharedTablet; refresher: Refresher } | undefined;
  #queue = Promise.resolve();

  constructor(store: string, library: Library, disk: Disk, end: () => void) {
    this.#library = library;
    this.#disk = disk;
    this.#end = end;
    new BroadcastChannel(this.#name).onmessage = ({ data: [guest, message] }) => this.#inTurn(() => this.#receive(guest, message));
    void hold(this.#name).then(() => {
      const channel = new BroadcastChannel(store);
      const announce = () => channel.postMessage({ host: this.#name, protocol, reads: library.exports.reads } satisfies Announcement);
      channel.onmessage = announce;
      announce();
    });
  }

  endIfIdle(): void {
    this.#inTurn(async () => {
      if (this.#guests.size > 0) return;
      this.#end();
      await new Promise(() => {}); // a guest that comes now joins the next host
    });
  }

  #inTurn(work: () => Promise<void>): void {
    this.#queue = this.#queue.then(work);
  }

  #send(guest: string, message: ToGuest): void {
    this.#guests.get(guest)?.postMessage([this.#name, message]);
  }

  async #receive(guest: string, message: ToHost): Promise<void> {
    if (!this.#members.get(guest)?.newcomer?.holds(message)) await this.#handle(guest, message);
  }

  async #handle(guest: string, message: ToHost, refusal?: Raw): Promise<void> {
    const member = this.#members.get(guest);
    if (member && !refusal && this.#awaitsNewcomers(guest, member, message)) return;
    if ("join" in message) this.#send(guest, { joined: await this.#join(guest, message.join) });
    else if ("cancel" in message) member?.cancel(message.cancel);
    else if ("release" in message) member?.release(message.release);
    else if (refusal) member?.refuse(message.call, refusal);
    else if (member?.takes(message.call)) await this.#start(guest, member, message.call);
    else this.#send(guest, { id: message.call.id, reply: closed });
  }

  async #start(guest: string, member: Member, call: Call): Promise<void> {
    if (call.method === "close") {
      // The writes before it may need further messages, so it waits for them out of turn.
      void member
        .close()
        .then(() => this.#open?.refresher.awaitAuthor(member))
        .then(() => this.#inTurn(async () => this.#send(guest, { id: call.id, reply: await this.#leave(guest) })));
      return;
    }
    if (isRefresh(call)) return this.#refresh(member, call);
    const tablet = this.#open?.tablet;
    const asAuthor = authored.test(call.method) || signsIn.test(call.method);
    if (call.object === undefined && (asAuthor || !this.#hasUsersGuest())) tablet?.renewDoubt(guest);
    const author = tablet?.author;
    if (authored.test(call.method) && member.worksFor && (!author || tablet.refusalOf(member.worksFor)))
      return member.refuse(call, signedOut);
    // The next refresh gives it its author, so that must be its own tab's.
    if (authored.test(call.method) && !author && member.refreshes && this.#open?.refresher.speaker !== member)
      return member.refuse(call, signingIn);
    if (tablet?.hasOvertaken(call)) return member.refuse(call, signedOut);
    if (tablet && (await tablet.note(guest, call))) {
      // It holds for the tabs that had the same user. One that was signed out must itself sign in.
      for (const other of this.#members.values()) {
        if (other === member || (author && other.worksFor === author)) other.worksFor = tablet.author;
        else if (author && other.user === author) other.refreshedAs = tablet.author;
      }
      member.signedInAt = Date.now();
      this.#shareSession();
    }
    member.owesAuthor ||= authored.test(call.method) && !author;
    const answered = member.run(call).then((reply) => member.send({ id: call.id, reply }));
    member.track(call, answered);
    if (call.method === "addFile") await answered; // that is at once, and the next call needs its object
  }

  async #join(guest: string, join: Join): Promise<Raw> {
    this.#guests.set(guest, new BroadcastChannel(guest));
    void gone(guest).then(() => {
      this.#inTurn(async () => {
        await this.#leave(guest);
        this.#guests.get(guest)?.close();
        this.#guests.delete(guest);
      });
      this.endIfIdle();
    });
    if (this.#open) {
      const reply = await this.#open.tablet.admit(join);
      if (reply[0] === Kind.failed) return reply;
    } else {
      const tablet = await SharedTablet.open(this.#library, this.#disk, guest, join);
      if (Array.isArray(tablet)) return tablet;
      this.#open = { tablet, refresher: new Refresher(this.#library, tablet, this.#members, () => this.#settlesDoubt()) };
      const { suspendedBy } = tablet; // which may end before it has joined this host
      if (suspendedBy) void gone(suspendedBy).then(() => this.#inTurn(async () => this.#open?.tablet.left(suspendedBy)));
    }
    const { tablet } = this.#open;
    const member = new Member(this.#library, tablet, join, (message) => this.#send(guest, message));
    if (join.newcomer && this.#isTaken(tablet)) this.#question(guest, member);
    else if (join.newcomer && (join.session || this.#members.size > 0)) tablet.doubt(guest);
    this.#members.set(guest, member);
    this.#shareSession();
    return done;
  }

  /** Whether the app has said who is signed in, so that no newcomer's refresh can change that. */
  #isTaken({ session: { signIn } }: SharedTablet): boolean {
    return signIn.user !== "" || [...this.#members.values()].some(({ worksFor }) => worksFor && worksFor === signedIn(signIn));
  }

  /** Has a guest asked for its token before it next edits or syncs. */
  #question(guest: string, member: Member): void {
    if (!this.#open || member.newcomer?.known === false) return;
    const { tablet, refresher } = this.#open;
    const newcomer = new Newcomer(tablet, member.signedInAt, async (timeoutMs) => {
      const theirs = await refresher.tokenOf(member, timeoutMs);
      this.#inTurn(async () => {
        const held = newcomer.answered(theirs);
        member.refreshedAs = userOf(theirs) || member.refreshedAs;
        for (const [message, refusal] of held) await this.#handle(guest, message, refusal);
        this.#shareSession();
      });
    });
    member.newcomer = newcomer;
  }

  /** Whether a guest is known to be for the user who is signed in. Its work must not stop for one that gives no token. */
  #hasUsersGuest(): boolean {
    const tablet = this.#open?.tablet;
    if (!tablet || !signedIn(tablet.session.signIn)) return false;
    return [...this.#members.values()].some(({ user }) => user && !tablet.refusalOf(user));
  }

  /** Keeps a call back, and the messages behind it, while a guest is asked whether it signs the user out. If that gives no token, it does not. */
  #awaitsNewcomers(guest: string, member: Member, message: ToHost): boolean {
    if (!this.#open || member.released || ("call" in message && isRefresh(message.call))) return false;
    if (member.waiting) return member.waiting.push(message) > 0;
    const { tablet } = this.#open;
    const method = "call" in message ? message.call.method : "";
    // Asking through the library would take the token from it, and so from the user's transfers.
    const waits = tablet.doubts(guest)
      ? !tablet.inDoubt && (shows.test(method) || downloads.test(method)) && this.#hasUsersGuest()
      : tablet.inDoubt && (authored.test(method) || downloads.test(method)) && signedIn(tablet.session.signIn);
    if (!waits) return false;
    member.waiting = [message];
    this.#askDoubted(async () => {
      const held = member.waiting ?? [];
      member.waiting = undefined;
      member.released = true;
      for (const each of held) await this.#receive(guest, each);
      member.released = false;
    });
    return true;
  }

  /** Does the same for the library's own work, such as an upload under `live`. */
  #settlesDoubt(): boolean {
    if (!this.#open?.tablet.inDoubt || !this.#hasUsersGuest()) return false;
    this.#askDoubted(async () => {});
    return true;
  }

  /** Asks the guests that may be a new user's. The latest that gives a token signs in, and without one the user works on. */
  #askDoubted(then: () => Promise<void>): void {
    if (!this.#open) return;
    const { tablet, refresher } = this.#open;
    const asked = [...this.#members].filter(([other]) => tablet.doubts(other)).sort(([, a], [, b]) => b.signedInAt - a.signedInAt);
    const take = async (name: string, other: Member, token: string) => {
      other.silent = !token;
      if (token && tablet.doubts(name)) await tablet.signInDoubted(token, other);
      if (token) other.refreshedAs = userOf(token);
    };
    const answers = asked.map(([name, other]) =>
      refresher.tokenOf(other, other.silent ? silentTimeout : newcomerTimeout, (token) =>
        this.#inTurn(() => take(name, other, token).then(() => this.#shareSession())),
      ),
    );
    void Promise.all(answers).then((tokens) =>
      this.#inTurn(async () => {
        for (const [i, [name, other]] of asked.entries()) await take(name, other, tokens[i] ?? "");
        tablet.setDoubtAside();
        this.#shareSession();
        await then();
      }),
    );
  }

  /** Brings each guest's standing up to date, and tells it. */
  #shareSession(): void {
    const tablet = this.#open?.tablet;
    if (!tablet) return;
    for (const [guest, member] of this.#members) {
      const { worksFor, refreshedAs, unasked: newcomer } = member;
      const maySignIn = tablet.doubts(guest) && !this.#isTaken(tablet) && !tablet.hasChangedSince(member.signedInAt);
      if (newcomer ? tablet.registered && !maySignIn : !worksFor && tablet.refusalOf(refreshedAs, tablet.registered)) {
        tablet.endDoubt(guest);
        this.#question(guest, member);
      }
      member.send({ session: tablet.session, standing: { newcomer, worksFor, refreshedAs } });
    }
  }

  async #refresh(member: Member, { id, method, request }: Call): Promise<void> {
    if (method === "tokenRequests") {
      member.send({ id, reply: [Kind.json, id, "null"] });
    } else if (method === "answerToken") {
      const before = this.#open?.tablet.registered;
      await this.#open?.refresher.answered(JSON.parse(new TextDecoder().decode(request)));
      const after = this.#open?.tablet.registered;
      if (after && after !== before && member.worksFor) member.worksFor = after; // its own app has said so
      this.#shareSession();
      member.send({ id, reply: done });
    } else {
      member.tokenCall = id;
      this.#open?.refresher.dispatch();
    }
  }

  async #leave(guest: string): Promise<Raw> {
    const open = this.#open;
    this.#members.get(guest)?.leave();
    if (!this.#members.delete(guest) || !open) return done;
    await open.tablet.left(guest);
    open.refresher.dispatch();
    if (this.#members.size > 0) return done;
    this.#open = undefined;
    return open.tablet.call("close");
  }
}
