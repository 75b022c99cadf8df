// How tabs share a store. A browser gives a file to one worker at a time, so one tab's worker is the *host*, which runs the library.
// Each open Tablet, in that tab or another, is a *guest*, and has a worker that waits its turn to be the host.
//
// Each host and guest has a random name. It listens on the BroadcastChannel of that name, and holds the Web Lock of that name,
// by which the others learn of its end, however sudden.
import { Kind, type Raw } from "../platform.js";
import type { Table } from "../types.js";
import { userOf } from "./immediate.js";

/** Raise it when these messages change. A tab can stay open across a release of its app. */
export const protocol = 2;

/** The name of a store's folder, of the lock that its host holds, and of the channel on which guests find the host. */
export function storeName(path: string): string {
  return `grouplog-${encodeURIComponent(path)}`;
}

/** A host's answer to any message on the store's channel, and its first. */
export interface Announcement {
  host: string;
  protocol: number;
  /** The tablet's methods that change nothing. */
  reads: string[];
}

/** The request of `open`. */
export interface Settings {
  path: string;
  token?: string;
  user?: string;
  key?: string;
  refreshes: boolean;
  [name: string]: unknown;
}

/** Either may be "". There is a `user` only if the app has named one. */
export type SignIn = { token: string; user: string };

/** The signed-in user, or "". */
export function signedIn({ token, user }: SignIn): string {
  return user || userOf(token);
}

export const sha256 = (text: string) => crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));

export async function digestOf(token: string): Promise<string> {
  return token && btoa(String.fromCharCode(...new Uint8Array(await sha256(token))));
}

/** The lock that the guests with a token share, even while they are frozen. */
export function tokenLock(path: string, digest: string): string {
  return `token ${digest} ${storeName(path)}`;
}

/** The lock that a guest holds for as long as it has the store open, even while it is frozen. */
export function tabLock(path: string, guest: string): string {
  return `tab ${storeName(path)} ${guest.split("/")[0]}`;
}

/** Whether another guest than this one has the store open. */
export async function hasCompany(path: string, guest: string): Promise<boolean> {
  const { held = [] } = await navigator.locks.query();
  return held.some(({ name }) => name?.startsWith(tabLock(path, "")) && name !== tabLock(path, guest));
}

/** The methods that change who is signed in. */
export const signsIn = /^set(Token|User)$/;
/** The sign-in that one of those asks for. */
export function signInOf({ method, request }: Request): SignIn {
  const value = String(JSON.parse(new TextDecoder().decode(request) || '""'));
  return method === "setToken" ? { token: value, user: "" } : { token: "", user: value };
}

/** The methods whose work belongs to whoever is signed in. */
export const authored = /^(apply|resolve|addFile)$/;

/** What the next host needs, and is not stored. Each guest keeps a copy, which worker/register.ts tells from a stale one. */
export interface Session {
  settings: Settings;
  signIn: SignIn;
}

export interface Request {
  method: string;
  request: Uint8Array;
}

/** Guests number their objects themselves: the one that a call makes has the call's id. So the numbers outlast a host. */
export interface Call extends Request {
  id: number;
  /** Absent for a method of the tablet. */
  object?: number;
  /** The call that made the object, if a new host may repeat that. */
  madeBy?: Request;
  ticket?: Ticket;
  /** Of an authored one: when it was made, and who was then signed in as far as its guest knew, or "". */
  made?: { at: number; by: string };
  /** Of an `outcome`: the call that took the ticket. */
  about?: number;
}

/** See tickets.ts. The guest will ask after no write before `oldest`. */
export type Ticket = { caller: string; number: number; oldest: number };

/** Whose a guest is. Hosts decide that, and the guest carries it from one to the next. */
export interface Standing {
  /** It has only a `refreshToken`, and no host has learned yet whose that is. */
  newcomer: boolean;
  /** The user whom its app has given it, by name or by a token, or "". It edits as no other. */
  worksFor: string;
  /** The user whom its `refreshToken` gave last, or "". It is asked again before it edits as another. */
  refreshedAs: string;
}

export interface Join extends Standing {
  settings: Settings;
  /** Absent until the guest has had the store open. */
  session: Session | undefined;
  /** When its app last called `open`, `setToken` or `setUser`. */
  signedInAt: number;
  /** It has been frozen at some time. */
  thawed: boolean;
  /** Those that its watches may have shown records of. */
  tables: Table[];
}

/** Each message travels in a pair, behind its sender's name. */
export type ToHost = { join: Join } | { call: Call } | { cancel: number } | { release: number };
export type ToGuest = { joined: Raw } | { id: number; reply: Raw } | { tables: Table[] } | { session: Session; standing: Standing };

/** A worker's last message to its page. Without a failure, another worker may take its place. */
export type Ended = { failure?: Raw };

/** The worker's own script, and the library. A blob takes none of the tab's memory. */
export type Code = { script: Blob; wasm: Blob };
export type FromWorker = Ended | { code: Code } | { holds: string };
/** The store's path, with the library if the page has kept it. Then null, when the page's guest has left. */
export type ToWorker = { path: string; wasm: Blob | undefined } | null;

export const done: Raw = [Kind.json, 0, "null"];

export function failure(code: string, message: string): Raw {
  return [Kind.failed, 0, JSON.stringify({ code, message })];
}

export const cleared = failure("failed", "the site's data has been cleared, and the page must be loaded again");
export const closed = failure("closed", "the store is closed");

/** Takes a lock, and returns the function that lets go of it. */
export function hold(name: string, mode: LockMode = "exclusive"): Promise<() => void> {
  return new Promise((held, refused) => {
    navigator.locks.request(name, { mode }, () => new Promise<void>((release) => held(release))).catch(refused);
  });
}

/** Whether anybody holds this name. */
export async function isPresent(name: string): Promise<boolean> {
  return ((await navigator.locks.query()).held ?? []).some((lock) => lock.name === name);
}

/** A guest takes a new name when it thaws, which differs only after the slash. */
export function sameGuest(name: string, other: string): boolean {
  return name.split("/")[0] === other.split("/")[0];
}

/** Waits for the end of a host or a guest. */
export async function gone(name: string): Promise<void> {
  await navigator.locks.request(name, { mode: "shared" }, () => {});
}
