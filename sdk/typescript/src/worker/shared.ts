import { userOf } from "../browser/immediate.js";
import {
  authored,
  type Call,
  digestOf,
  done,
  failure,
  hasCompany,
  isPresent,
  type Join,
  type Request,
  type Session,
  type SignIn,
  sameGuest,
  signedIn,
  tokenLock,
} from "../browser/messages.js";
import { Kind, type Raw } from "../platform.js";
import type { Disk } from "./disk.js";
import type { Library } from "./library.js";
import { type Entry, Register } from "./register.js";

const nobody: SignIn = { token: "", user: "" };
const blank: Entry = { user: "", named: false, digest: "", at: 0, since: 0, metered: false, suspendedBy: "" };

/**
 * The one open tablet that all guests use, with one user and one set of settings.
 *
 * Only `open`, `setToken`, `setUser` and a refresh sign anybody in, and each is in the register before it takes effect.
 * A guest that returns, after a freeze or to a new host, adopts what is there.
 */
export class SharedTablet {
  readonly handle: number;
  readonly session: Session;
  readonly #library: Library;
  readonly #register: Register;
  #entry: Entry;
  /** The guests that may be a new user's, and have not been asked. While there are any, the library is kept from the sign-in. */
  readonly #unasked = new Set<string>();
  /** Those have given no token when another guest had to work. The library has the sign-in again, until one of them edits or is left alone. */
  #doubtSetAside = false;

  private constructor(library: Library, handle: number, session: Session, register: Register, entry: Entry) {
    this.#library = library;
    this.handle = handle;
    this.session = session;
    this.#register = register;
    this.#entry = entry;
  }

  /** Opens it for its first guest. */
  static async open(library: Library, disk: Disk, guest: string, join: Join): Promise<SharedTablet | Raw> {
    const { token = "", user = "", ...settings } = join.session?.settings ?? join.settings;
    const register = await Register.open(disk, settings.key);
    const stored = await register.read();
    if (join.session && !stored) return failure("failed", "the store does not say who is signed in, and must be opened again");
    const entry = stored ?? blank;
    const [returning, company] = [returns(join, entry), await hasCompany(settings.path, guest)];
    const adopts = returning && (company || !join.newcomer);
    const signIn = adopts ? await adopt(entry, join) : { token, user };
    // A later guest may be able to refresh the token, even if this one is not.
    const reply = await library.call(0, "open", { ...settings, ...signIn, path: "/store", refreshes: true });
    if (reply[0] === Kind.failed) return reply;
    const tablet = new SharedTablet(library, reply[1], { settings, signIn }, register, entry);
    // A tab that has yet to say who it is for signs no frozen tab's user out.
    if (!adopts && join.newcomer && company) tablet.doubt(guest);
    else if (!adopts && (token || user || join.newcomer)) await tablet.#signIn(signIn);

    const suspender = sameGuest(guest, entry.suspendedBy) ? guest : entry.suspendedBy;
    await tablet.#save({ metered: (returning || company) && entry.metered, suspendedBy: (await isPresent(suspender)) ? suspender : "" });
    await tablet.call("setMetered", tablet.#entry.metered);
    if (tablet.suspendedBy) await tablet.call("suspend");
    return tablet;
  }

  get suspendedBy(): string {
    return this.#entry.suspendedBy;
  }

  /** Whose an edit would be, or "" if a refresh has yet to say. */
  get author(): string {
    return this.inDoubt ? "" : signedIn(this.session.signIn);
  }

  get inDoubt(): boolean {
    return this.#unasked.size > 0 && !this.#doubtSetAside;
  }

  /** Who signed in last, though no guest that is awake may be theirs. */
  get registered(): string {
    return this.#entry.user;
  }

  /** The lock of the user's latest token, if that is with guests that have frozen or closed. Otherwise "". */
  get absentToken(): string {
    const { signIn, settings } = this.session;
    return !signIn.token && this.#entry.digest ? tokenLock(settings.path, this.#entry.digest) : "";
  }

  call(method: string, request?: unknown): Promise<Raw> {
    return this.#library.call(this.handle, method, request);
  }

  /** Lets in a further guest, unless it asks for something else than the others have. */
  async admit(join: Join): Promise<Raw> {
    const { token = "", user = "", key, refreshes, ...rest } = join.settings;
    const { settings, signIn } = this.session;
    if (key !== settings.key) return failure("wrong_key", "the store is open in another tab, with another key");
    const differing = Object.keys(rest).find((name) => JSON.stringify(rest[name]) !== JSON.stringify(settings[name]));
    if (differing) return failure("in_use", `the store is open in another tab, with another value of \`${differing}\``);
    if (returns(join, this.#entry)) {
      const adopted = await adopt(this.#entry, join);
      if (!signIn.token && (adopted.token || (adopted.user && adopted.user !== signIn.user)))
        await this.#replace(adopted, [...this.#unasked]);
    } else if (token || user) {
      const refusal = this.refusalOf(signedIn({ token, user }));
      if (refusal) return refusal;
      await this.#replace({ token: token || signIn.token, user: user || signIn.user });
    }
    return done;
  }

  /** Has the next edit or sync ask who the user is, since this guest's page may have loaded because somebody else has signed in. */
  doubt(guest: string): void {
    this.#unasked.add(guest);
    this.#doubtSetAside = false;
    this.#tellLibrary();
  }

  /** Lets the user who is signed in work on. */
  setDoubtAside(): void {
    if (!this.inDoubt) return;
    this.#doubtSetAside = true;
    this.#tellLibrary();
  }

  /** Comes before a guest's call, which must not run as the last user while it may be another's. */
  renewDoubt(guest: string): void {
    if (this.#doubtSetAside && this.doubts(guest)) this.doubt(guest);
  }

  endDoubt(guest: string): void {
    if (this.#unasked.delete(guest)) this.#tellLibrary();
  }

  doubts(guest: string): boolean {
    return this.#unasked.has(guest);
  }

  /** The refusal for a guest that works for this user, if another is signed in. */
  refusalOf(theirs: string, ours = signedIn(this.session.signIn)): Raw | undefined {
    if (!ours || !theirs || theirs === ours || theirs === userOf(this.session.signIn.token)) return undefined;
    return failure("in_use", `the store is open in another tab, for ${JSON.stringify(ours)}`);
  }

  /** Whether the user was brought by a guest that signed in after this time. */
  hasChangedSince(signedInAt: number): boolean {
    return signedInAt < this.#entry.since;
  }

  /** Whether another user has signed in since a call was made, as while it waited for a host. */
  hasOvertaken({ made }: Call): boolean {
    return made !== undefined && made.at <= this.#entry.at && this.refusalOf(made.by, this.registered) !== undefined;
  }

  /** Notes a guest's call that is about to start, and reports whether it has changed the session. */
  async note(guest: string, { method, request }: Request): Promise<boolean> {
    if (method === "suspend" || method === "resume") await this.#save({ suspendedBy: method === "suspend" ? guest : "" });
    if (this.doubts(guest) && authored.test(method)) await this.#replace(nobody); // or its leaving would give the edit to the last user
    if (!/^set(Token|User|Metered)$/.test(method) || request.length === 0) return false;
    const value = JSON.parse(new TextDecoder().decode(request));
    if (method === "setMetered" && typeof value === "boolean") await this.#save({ metered: value });
    if (method === "setMetered" || typeof value !== "string" || !value) return false; // the library refuses such a name
    const { token } = this.session.signIn;
    if (method === "setToken") await this.#signIn({ token: value, user: userOf(value) });
    else await this.#signIn({ token: userOf(token) === value ? token : "", user: value });
    return true;
  }

  /**
   * Notes a guest's refreshed token, which says who the user is unless the app has. It returns false for one that would undo a later sign-in:
   * the guest's last user's, or any other user's from a guest that had given none by then.
   */
  async refreshed(token: string, from: { user: string; signedInAt: number }): Promise<boolean> {
    const [{ user }, theirs] = [this.session.signIn, userOf(token)];
    const overtaken = from.user ? from.user === theirs : this.hasChangedSince(from.signedInAt);
    if (!user && overtaken && this.refusalOf(theirs, this.registered)) return false;
    if (!user || user === theirs) await this.#signIn({ token, user }, from.user ? Date.now() : from.signedInAt);
    return true;
  }

  /** `refreshed`, for a token that the library has not asked for. */
  async signInDoubted(token: string, from: { user: string; signedInAt: number }): Promise<void> {
    if (await this.refreshed(token, from)) this.#tellLibrary();
  }

  /** Ends the doubt and the suspension that a guest has left behind. */
  async left(guest: string): Promise<void> {
    this.endDoubt(guest);
    if (guest !== this.suspendedBy) return;
    await this.#save({ suspendedBy: "" });
    void this.call("resume");
  }

  async #replace(signIn: SignIn, stillUnasked: string[] = []): Promise<void> {
    await this.#signIn(signIn);
    for (const guest of stillUnasked) this.#unasked.add(guest);
    this.#tellLibrary();
  }

  #tellLibrary(): void {
    this.session.signIn = { ...this.session.signIn }; // by which the refresher knows that an answer that is due no longer counts
    void this.call("replaceSignIn", this.inDoubt ? nobody : this.session.signIn); // the library keeps calls in order
  }

  async #signIn(signIn: SignIn, signedInAt = Date.now()): Promise<void> {
    const user = signedIn(signIn);
    const digest = signIn.token || user !== this.#entry.user ? await digestOf(signIn.token) : this.#entry.digest;
    const since = user === this.#entry.user ? this.#entry.since : signedInAt;
    await this.#save({ user, named: Boolean(signIn.user), digest, at: Date.now(), since });
    this.session.signIn = signIn;
    this.#unasked.clear();
  }

  #save(changes: Partial<Entry>): Promise<void> {
    this.#entry = { ...this.#entry, ...changes };
    return this.#register.write(this.#entry);
  }
}

/** Whether a guest's own sign-in is past: it has had the store open, or its `open` lay frozen while somebody signed in. */
function returns({ session, thawed, signedInAt }: Join, entry: Entry): boolean {
  return session !== undefined || (thawed && signedInAt < entry.at);
}

/** The registered sign-in, with the guest's token if that is the latest. */
async function adopt({ user, named, digest }: Entry, { session, settings, worksFor }: Join): Promise<SignIn> {
  const token = session?.signIn.token ?? settings.token;
  if (token && (await digestOf(token)) === digest) return { token, user: named ? user : "" };
  return named || worksFor || !settings.refreshes ? { token: "", user } : nobody; // a refresh has said who it is, and must say so again
}
