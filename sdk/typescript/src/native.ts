import { platform } from "#platform";
import { parse, stringify } from "./json.js";
import { Kind, type Raw } from "./platform.js";

/** A failure of the library, or a refusal by the cluster. */
export class GrouplogError extends Error {
  override readonly name = "GrouplogError";
  /** Stable, such as "precondition_failed", "revoked" or "in_use". docs/c.md lists them. */
  readonly code: string;

  constructor(code: string, message: string) {
    super(message);
    this.code = code;
  }
}

export interface Cancellable {
  /** Aborting it ends the call, which then rejects with the signal's reason. */
  readonly signal?: AbortSignal | undefined;
}

interface Options extends Cancellable {
  /** The process may exit while it waits for this reply. */
  readonly background?: boolean;
}

export interface Reply<T> {
  readonly value: T;
  /** 0, or an object that the caller must release. */
  readonly handle: number;
  readonly ended: boolean;
}

export const library = 0;
const { failed, end } = Kind;
const nothing = platform.allocate(0);

const waiting = new Map<number, (reply: Raw) => void>();
let lastId = 0;
let inForeground = 0;

const core = platform.connect((id, ...reply) => {
  waiting.get(id)?.(reply);
  waiting.delete(id);
});

export const release = core.release;

const owners = new Map<number, object>();

/** Has a tablet closed if its worker thread ends first. Returns the function to call once it is closed. */
export function own(tablet: number): () => void {
  owners.set(tablet, core.own(tablet));
  return () => owners.delete(tablet);
}

function encode(request: unknown): Uint8Array {
  if (request === undefined) return nothing;
  return request instanceof Uint8Array ? request : platform.fromText(stringify(request));
}

function decode<T>([status, handle, payload]: Raw): Reply<T> {
  if (payload === undefined) throw new GrouplogError("too_large", "the reply is too large for JavaScript");
  if (status === failed) {
    const { code, message } = JSON.parse(payload as string);
    throw new GrouplogError(code, message);
  }
  const value = status !== end && typeof payload === "string" ? parse(payload) : payload;
  return { value: value as T, handle, ended: status === end };
}

/** Runs a method on this thread. */
export function invokeSync<T>(handle: number, method: string, request?: unknown): Reply<T> {
  return decode(core.call(handle, method, encode(request)));
}

/** Starts a method before it returns, so the core sees calls in the order in which they were made. */
export async function invoke<T>(
  handle: number,
  method: string,
  request?: unknown,
  { signal, background }: Options = {},
): Promise<Reply<T>> {
  signal?.throwIfAborted();
  const [id, bytes, canceller] = [++lastId, encode(request), signal ? core.canceller() : 0];
  core.start(handle, method, bytes, id, canceller);
  const cancel = signal && (() => release(canceller));
  if (cancel) signal.addEventListener("abort", cancel);
  if (!background && inForeground++ === 0) core.keepAlive(1);
  const raw = await new Promise<Raw>((resolve) => waiting.set(id, resolve));
  if (!background && --inForeground === 0) core.keepAlive(0);
  if (cancel) signal.removeEventListener("abort", cancel);
  cancel?.();
  if (signal?.aborted) {
    release(raw[1]);
    throw signal.reason;
  }
  return decode(raw);
}

/** Yields a stream's items. The caller releases it. */
export async function* itemsOf<T>(stream: number, options?: Options): AsyncGenerator<T, void> {
  while (stream !== 0) {
    const { value, ended } = await invoke<T>(stream, "next", undefined, options);
    if (ended) return;
    yield value;
  }
}
