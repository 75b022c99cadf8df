import { userOf } from "../browser/immediate.js";
import { type Call, isPresent, type SignIn } from "../browser/messages.js";
import { Kind } from "../platform.js";
import type { Library } from "./library.js";
import type { Member } from "./member.js";
import type { SharedTablet } from "./shared.js";

type Answer = { token?: unknown; error?: string };

/** How often to look whether the tab that has the token has closed, in milliseconds. To wait for its lock would keep other tabs from sharing it. */
const thawPoll = 1000;

/** How long a guest has to answer before the next is asked too, in milliseconds. The browser may have stopped it. */
const headStart = 5000;

/** How long a guest that closes has to say whose its edits are, in milliseconds. The library waits as long. */
const parting = 2000;

/** How long an answer that nothing waits for any more still counts, in milliseconds. The library allows an author as long. */
const latest = 120_000;

/** One of the library's requests. */
interface Pending {
  request: number;
  asked: Question[];
  /** The latest question has had its head start. */
  overdue?: boolean;
  /** The first that a guest has given. */
  error?: string;
  thaw?: "awaited" | "ruled out";
}

interface Question {
  /** Random, since a tab that thaws may answer one that an earlier host has asked. */
  number: number;
  member: Member;
  sent: boolean;
  answered(answer: Answer): unknown;
}

/** Whether a call is one of those by which a guest is asked for a token, and answers. */
export function isRefresh({ method, madeBy }: Call): boolean {
  return method === "answerToken" || (madeBy?.method ?? method) === "tokenRequests";
}

/** Passes each of the library's requests for a token to the guest that has signed in last, and to others if that gives none. */
export class Refresher {
  readonly #tablet: SharedTablet;
  readonly #members: ReadonlyMap<string, Member>;
  readonly #questions = new Set<Question>();
  #pending: Pending | undefined;

  /** `takesOver` is offered each request first. It returns true if it will give the library a sign-in, which ends that request. */
  constructor(library: Library, tablet: SharedTablet, members: ReadonlyMap<string, Member>, takesOver: () => boolean) {
    this.#tablet = tablet;
    this.#members = members;
    void this.#follow(library, takesOver);
  }

  async #follow(library: Library, takesOver: () => boolean): Promise<void> {
    const [, stream] = await this.#tablet.call("tokenRequests");
    for (;;) {
      const [kind, , request] = await library.call(stream, "next");
      if (kind !== Kind.json) break;
      this.#endPending();
      if (takesOver()) continue;
      this.#pending = { request: Number(request), asked: [] };
      this.dispatch();
    }
    this.#pending = undefined;
  }

  /** Call it when a guest has left, or has begun to wait. */
  dispatch(): void {
    const able = [...this.#members.values()].filter((member) => member.refreshes);
    for (const question of this.#questions) if (!able.includes(question.member)) this.#questions.delete(question);
    if (this.#pending) this.#advance(this.#pending, able);
    for (const question of this.#questions) {
      const { member, number, sent } = question;
      if (sent || member.tokenCall === undefined) continue;
      member.send({ id: member.tokenCall, reply: [Kind.json, 0, String(number)] });
      member.tokenCall = undefined;
      question.sent = true;
    }
  }

  /** The guest that is being asked for a token, or that would be. */
  get speaker(): Member | undefined {
    return this.#pending?.asked.at(-1)?.member ?? this.#choose([...this.#members.values()].filter((member) => member.refreshes));
  }

  #choose(able: Member[]): Member | undefined {
    const current = ({ user, newcomer }: Member) => Number(user ? user === this.#tablet.registered : !newcomer);
    return able.sort((a, b) => current(a) - current(b) || a.signedInAt - b.signedInAt).at(-1);
  }

  #advance(pending: Pending, able: Member[]): void {
    const [{ request, asked }, { signIn }] = [pending, this.#tablet.session];
    const waiting = asked.some((question) => this.#questions.has(question));
    if (waiting && !pending.overdue) return;
    // While nobody is known to be signed in, another guest's user would become the author of the first one's edits.
    const final = !this.#tablet.author && asked.some(({ member }) => member.owesAuthor || able.includes(member));
    const next = this.#choose(able.filter((member) => !final && !asked.some((question) => question.member === member)));
    if (signIn.token && (pending.thaw || able.length === 0)) this.#answer(request, { token: signIn.token });
    else if (next) this.#askFor(pending, next, signIn, waiting || pending.error !== undefined);
    else if (!waiting && (pending.error !== undefined || !this.#awaitsThaw()))
      this.#answer(request, { error: pending.error ?? "no token has been set" });
  }

  /** A guest that stands in for another can renew the user's token, but not change the user. */
  #askFor(pending: Pending, member: Member, askedUnder: SignIn, standsIn: boolean): void {
    const question = this.#ask(member, async ({ token, error = "" }) => {
      if (typeof token !== "string" || !token) pending.error ??= error;
      else if (askedUnder !== this.#tablet.session.signIn)
        return this.#answer(pending.request, { token }); // the library ignores it too
      else {
        const taken = !(standsIn && this.#tablet.refusalOf(userOf(token))) && (await this.#tablet.refreshed(token, member));
        member.refreshedAs = userOf(token);
        if (taken) return this.#answer(pending.request, { token });
        pending.error ??= "another user has signed in in another tab";
      }
      pending.overdue = true;
    });
    pending.asked.push(question);
    pending.overdue = false;
    setTimeout(() => {
      if (this.#pending !== pending || pending.asked.at(-1) !== question) return;
      pending.overdue = true;
      this.dispatch();
    }, headStart);
  }

  /** Tabs thaw in any order, so one that is live may be back before the one that has the token. */
  #awaitsThaw(): boolean {
    const pending = this.#pending;
    if (!pending || !this.#tablet.absentToken || ![...this.#members.values()].some(({ lives }) => lives.size > 0)) return false;
    if (!pending.thaw) {
      pending.thaw = "awaited";
      const timer = setInterval(async () => {
        if (!(await isPresent(this.#tablet.absentToken))) pending.thaw = "ruled out";
        if (this.#pending === pending) this.dispatch();
        else clearInterval(timer);
      }, thawPoll);
    }
    return pending.thaw === "awaited";
  }

  /** Waits for the answer that will give a guest's edits their author, since it can give none once it has left. */
  async awaitAuthor(member: Member): Promise<void> {
    const isDue = () => member.owesAuthor && !this.#tablet.author && this.#pending?.asked.some((question) => question.member === member);
    for (const end = performance.now() + parting; isDue() && performance.now() < end; )
      await new Promise((resolve) => setTimeout(resolve, 10));
  }

  /** Asks a guest for its token, and does not use it. Returns "" if it gives none in time, and `late` then gets one that it gives later. */
  tokenOf(member: Member, timeoutMs: number, late?: (token: string) => void): Promise<string> {
    return new Promise((resolve) => {
      let take: ((token: string) => void) | undefined = resolve;
      const question = this.#ask(member, ({ token }) => take?.(typeof token === "string" ? token : ""));
      setTimeout(() => {
        take = late;
        resolve("");
      }, timeoutMs);
      setTimeout(() => this.#questions.delete(question), late ? latest : timeoutMs);
      this.dispatch();
    });
  }

  /** Takes a guest's answer, unless its question has been dropped. */
  async answered({ request, ...answer }: Answer & { request: number }): Promise<void> {
    const question = [...this.#questions].find(({ number }) => number === request);
    if (!question) return;
    await question.answered(answer);
    this.#questions.delete(question);
    this.dispatch();
  }

  #ask(member: Member, answered: Question["answered"]): Question {
    const question = { number: Math.floor(Math.random() * 2 ** 48), member, sent: false, answered };
    this.#questions.add(question);
    return question;
  }

  #endPending(): void {
    for (const question of this.#pending?.asked ?? []) this.#questions.delete(question);
    this.#pending = undefined;
  }

  #answer(request: number, answer: Answer): void {
    if (this.#pending?.request === request) this.#endPending();
    void this.#tablet.call("answerToken", { request, ...answer });
  }
}
