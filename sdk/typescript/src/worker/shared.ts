import { userOf } from "../browser/immediate.js";
import { done, failure, type Join, type Session } from "../browser/messages.js";
import { Kind, type Raw } from "../platform.js";
import type { Library } from "./library.js";

const remembered = ["setToken", "setUser", "setMetered"];

/** The one open tablet that all guests use, with one user and one set of settings. */
export class SharedTablet {
  readonly handle: number;
  session: Session;
  readonly #library: Library;

  private constructor(library: Library, handle: number, session: Session) {
    this.#library = library;
    this.handle = handle;
    this.session = session;
  }

  /** Opens it for its first guest. */
  static async open(library: Library, { settings, session }: Join): Promise<SharedTablet | Raw> {
    session ??= { id: crypto.randomUUID(), version: 0, settings, calls: [] };
    // A later guest may be able to refresh the token, even if this one is not.
    const reply = await library.call(0, "open", { ...session.settings, path: "/store", refreshes: true });
    if (reply[0] === Kind.failed) return reply;
    const tablet = new SharedTablet(library, reply[1], session);
    tablet.#resume(session);
    return tablet;
  }

  #resume(session: Session): void {
    this.session = session;
    for (const [method, request] of session.calls) void this.call(method, request);
  }

  call(method: string, request?: unknown): Promise<Raw> {
    return this.#library.call(this.handle, method, request);
  }

  /** Lets in a further guest, unless it asks for something else than the others have. */
  admit({ settings, session }: Join): Raw {
    const { token, user, key, refreshes: _, ...rest } = settings;
    if (key !== this.session.settings.key) return failure("wrong_key", "the store is open in another tab, with another key");
    if (session && session.id === this.session.id) {
      if (session.version > this.session.version) this.#resume(session);
      return done;
    }
    const differing = Object.keys(rest).find((name) => JSON.stringify(rest[name]) !== JSON.stringify(this.session.settings[name]));
    if (differing) return failure("in_use", `the store is open in another tab, with another value of \`${differing}\``);
    const [theirs, ours] = [signedIn(session ?? { settings, calls: [] }), signedIn(this.session)];
    if (ours && theirs && theirs !== ours) return failure("in_use", `the store is open in another tab, for ${JSON.stringify(ours)}`);
    const signIn = Object.entries({ setToken: token, setUser: user }).filter(([, value]) => value);
    for (const [method, request] of session?.calls.length ? session.calls : signIn) {
      void this.call(method, request); // the library keeps calls in order
      this.#remember(method, request);
    }
    return done;
  }

  /** Notes a guest's call that has succeeded, and reports whether it has changed the session. */
  note(method: string, request: Uint8Array): boolean {
    if (!remembered.includes(method)) return false;
    this.#remember(method, JSON.parse(new TextDecoder().decode(request)));
    return true;
  }

  /** Notes a refreshed token, which says who the user is unless the app has. */
  refreshed(token: string): void {
    if (this.session.settings.user || lastSignIn(this.session)) return;
    this.session.settings.token = token;
    this.session.version++;
  }

  get token(): string | undefined {
    return (this.session.calls.find(([method]) => method === "setToken")?.[1] as string | undefined) ?? this.session.settings.token;
  }

  #remember(method: string, request: unknown): void {
    this.session.calls = [...this.session.calls.filter(([earlier]) => earlier !== method), [method, request]];
    this.session.version++;
  }
}

function lastSignIn({ calls }: Pick<Session, "calls">) {
  return calls.findLast(([method]) => method === "setToken" || method === "setUser");
}

/** The signed-in user, or "". */
function signedIn(session: Pick<Session, "settings" | "calls">): string {
  const [method, name] = lastSignIn(session) ?? [];
  if (!method) return session.settings.user || userOf(session.settings.token ?? "");
  return method === "setToken" ? userOf(name as string) : (name as string);
}
