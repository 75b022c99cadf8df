// What Node and browsers each supply. package.json maps "#platform" to addon.ts or to browser/platform.ts.

/** A `Buffer` in Node, and a `Uint8Array` in a browser. */
export type Bytes = typeof globalThis extends { Buffer: { alloc(size: number): infer Buffer } } ? Buffer : Uint8Array<ArrayBuffer>;

/** What a reply's payload is. The numbers are those of grouplog.h. */
export const Kind = { json: 0, bytes: 1, failed: 2, end: 3 } as const;

export type Raw = [kind: number, handle: number, payload: string | Uint8Array | undefined];

/** The library, as docs/c.md describes it. */
export interface Core {
  /** The listener gets the reply, with this id. */
  start(handle: number, method: string, request: Uint8Array, id: number, canceller: number): void;
  canceller(): number;
  call(handle: number, method: string, request: Uint8Array): Raw;
  release(handle: number): void;
  own(tablet: number): object;
  keepAlive(on: 0 | 1): void;
}

export type Listener = (id: number, ...reply: Raw) => void;

export interface Platform {
  connect(listener: Listener): Core;
  /** Asks that stores be kept, which may prompt the user. */
  persist(): Promise<boolean>;
  persisted(): Promise<boolean>;
  fromText(text: string): Uint8Array;
  fromBase64(text: string): Bytes;
  toBase64(bytes: Uint8Array): string;
  allocate(size: number): Bytes;
}
