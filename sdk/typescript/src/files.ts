import { platform } from "#platform";
import { type Cancellable, invoke, invokeSync, library, release } from "./native.js";
import type { Bytes } from "./platform.js";
import { encodeFields } from "./shapes.js";
import type { Attachment, Changes } from "./types.js";

/** A file's bytes, whole, in a `Blob` or `File`, or as a stream such as `fs.createReadStream` gives. */
export type Content = Uint8Array | Blob | AsyncIterable<Uint8Array> | Iterable<Uint8Array>;

const pieceSize = 1 << 20;

/** The attachments that the fields refer to, by field name and then in the order of any list. */
export function filesIn(fields: Changes): Attachment[] {
  return invokeSync<Attachment[]>(library, "filesIn", encodeFields(fields)).value;
}

/** Takes its turn before it returns. While the writer needs this thread for its next piece, it is among `streaming`. */
export async function writeFile(
  tablet: number,
  request: unknown,
  content: Content,
  streaming: Set<number>,
  options?: Cancellable,
): Promise<Attachment> {
  const whole = content instanceof Uint8Array;
  let writer = 0;
  let refused: unknown;
  try {
    options?.signal?.throwIfAborted();
    writer = invokeSync(tablet, "addFile", request).handle;
  } catch (error) {
    if (whole) throw error;
    refused = error;
  }
  // An abort does not wait for a stream's next piece. It drops the file unless that has its last byte, and `finish` tells which.
  const signal = options?.signal;
  let abort = () => {};
  const aborted = new Promise<void>((resolve) => {
    abort = () => {
      release(writer);
      resolve();
    };
  });
  signal?.addEventListener("abort", abort);
  if (signal?.aborted) abort();
  try {
    const writes: Promise<unknown>[] = [];
    if (whole) {
      for (const piece of piecesOf(content)) writes.push(invoke(writer, "write", piece));
    } else {
      if (writer !== 0) streaming.add(writer);
      await Promise.race([feed(writer, content instanceof Blob ? slicesOf(content) : content), aborted]);
      if (writer === 0) throw refused;
    }
    // If a piece fails, so does `finish`.
    return (await Promise.all([invoke<Attachment>(writer, "finish"), Promise.allSettled(writes)]))[0].value;
  } catch (error) {
    signal?.throwIfAborted();
    throw error;
  } finally {
    signal?.removeEventListener("abort", abort);
    streaming.delete(writer);
    release(writer);
  }
}

/** The loop starts before any wait, and even without a writer, so that a stream which fails to open has a listener. */
async function feed(writer: number, content: AsyncIterable<Uint8Array> | Iterable<Uint8Array>): Promise<void> {
  for await (const chunk of content) {
    if (!(chunk instanceof Uint8Array)) throw new TypeError("a file's content must be bytes");
    if (writer === 0) break;
    for (const piece of piecesOf(chunk)) await invoke(writer, "write", piece);
  }
}

async function* slicesOf(blob: Blob): AsyncGenerator<Uint8Array> {
  for (let at = 0; at < blob.size; at += pieceSize) yield new Uint8Array(await blob.slice(at, at + pieceSize).arrayBuffer());
}

function* piecesOf(bytes: Uint8Array): Generator<Uint8Array> {
  for (let at = 0; at < bytes.length; at += pieceSize) yield bytes.subarray(at, at + pieceSize);
}

/** Reads an attachment, which stays on the device until the reader is closed. Iterating gives all of it, in pieces. */
export class FileReader implements AsyncIterable<Bytes>, Disposable {
  readonly #handle: number;
  readonly size: number;

  /** @internal */
  constructor(handle: number, size: number) {
    this.#handle = handle;
    this.size = size;
  }

  /** Returns fewer bytes than asked only at the file's end. */
  async read(offset = 0, length = this.size): Promise<Bytes> {
    const pieces: Bytes[] = [];
    for await (const piece of this.#pieces(offset, Math.min(offset + length, this.size))) pieces.push(piece);
    const bytes = platform.allocate(pieces.reduce((size, piece) => size + piece.length, 0));
    for (const [i, piece] of pieces.entries()) bytes.set(piece, i * pieceSize);
    return bytes;
  }

  [Symbol.asyncIterator](): AsyncGenerator<Bytes, void> {
    return this.#pieces(0, this.size);
  }

  async *#pieces(start: number, end: number): AsyncGenerator<Bytes, void> {
    for (let offset = start; offset < end; offset += pieceSize) {
      yield (await invoke<Bytes>(this.#handle, "read", { offset, size: Math.min(end - offset, pieceSize) })).value;
    }
  }

  close(): void {
    release(this.#handle);
  }

  [Symbol.dispose](): void {
    this.close();
  }
}
