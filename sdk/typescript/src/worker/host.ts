import {
  type Announcement,
  type Call,
  closed,
  done,
  gone,
  hold,
  type Join,
  protocol,
  type ToGuest,
  type ToHost,
} from "../browser/messages.js";
import { Kind, type Raw } from "../platform.js";
import type { Library } from "./library.js";
import { Member } from "./member.js";
import { Refresher } from "./refresher.js";
import { SharedTablet } from "./shared.js";

/** Serves a store to its guests. It is open while any of them has it open. */
export class Host {
  readonly #name = crypto.randomUUID();
  readonly #library: Library;
  readonly #end: () => void;
  readonly #guests = new Map<string, BroadcastChannel>(); // until each has gone, and so has had its last reply
  readonly #members = new Map<string, Member>();
  #open: { tablet: SharedTablet; refresher: Refresher } | undefined;
  #queue = Promise.resolve();

  constructor(store: string, library: Library, end: () => void) {
    this.#library = library;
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
    const member = this.#members.get(guest);
    if ("join" in message) this.#send(guest, { joined: await this.#join(guest, message.join) });
    else if ("cancel" in message) member?.cancel(message.cancel);
    else if ("release" in message) member?.release(message.release);
    else if (member?.takes(message.call)) await this.#start(guest, member, message.call);
    else this.#send(guest, { id: message.call.id, reply: closed });
  }

  async #start(guest: string, member: Member, call: Call): Promise<void> {
    if (call.method === "close") {
      // The writes before it may need further messages, so it waits for them out of turn.
      void member.close().then(() => this.#inTurn(async () => this.#send(guest, { id: call.id, reply: await this.#leave(guest) })));
      return;
    }
    const answered = this.#call(member, call);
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
      const reply = this.#open.tablet.admit(join);
      if (reply[0] === Kind.failed) return reply;
    } else {
      const tablet = await SharedTablet.open(this.#library, join);
      if (Array.isArray(tablet)) return tablet;
      this.#open = { tablet, refresher: new Refresher(this.#library, tablet, this.#members) };
    }
    const send = (message: ToGuest) => this.#send(guest, message);
    this.#members.set(guest, new Member(this.#library, this.#open.tablet, join.settings.refreshes, send));
    this.#shareSession(this.#open.tablet);
    return done;
  }

  #shareSession({ session }: SharedTablet): void {
    for (const member of this.#members.values()) member.send({ session });
  }

  async #call(member: Member, call: Call): Promise<void> {
    if (!this.#open) return;
    const [{ id, method, request }, { tablet, refresher }] = [call, this.#open];
    if (method === "tokenRequests") return member.send({ id, reply: [Kind.json, id, "null"] });
    if (call.madeBy?.method === "tokenRequests") {
      member.tokenCall = id;
      return refresher.dispatch();
    }
    if (method === "answerToken") refresher.answered(JSON.parse(new TextDecoder().decode(request)));
    const reply = await member.run(call);
    if (method === "answerToken" || (reply[0] !== Kind.failed && tablet.note(method, request))) this.#shareSession(tablet);
    member.send({ id, reply });
  }

  async #leave(guest: string): Promise<Raw> {
    const open = this.#open;
    this.#members.get(guest)?.leave();
    if (!this.#members.delete(guest) || !open) return done;
    open.refresher.dispatch();
    if (this.#members.size > 0) return done;
    this.#open = undefined;
    return open.tablet.call("close");
  }
}
