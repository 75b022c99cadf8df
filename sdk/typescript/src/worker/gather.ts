import type { Access } from "./access.js";

const capacity = 256 << 10;

/**
 * Joins writes that follow each other, since a browser takes about as long for one page as for sixteen.
 * They reach the file before the worker next waits or replies. If that fails they are kept, as in a system's cache, and later writes fail.
 */
export class Gathering implements Access {
  readonly #file: Access;
  #buffer = new Uint8Array();
  #start = 0;
  #length = 0;

  constructor(file: Access) {
    this.#file = file;
  }

  /** A `write` that may be put off. */
  gather(bytes: Uint8Array, at: number): void {
    if (at !== this.#start + this.#length || this.#length + bytes.length > capacity) this.#drain();
    if (bytes.length > capacity) {
      this.write(bytes, { at });
      return;
    }
    if (this.#length === 0) {
      if (this.#buffer.length === 0) this.#buffer = new Uint8Array(capacity);
      this.#start = at;
      Promise.resolve()
        .then(() => this.#drain())
        .catch(() => {});
    }
    this.#buffer.set(bytes, this.#length);
    this.#length += bytes.length;
  }

  #drain(): void {
    if (this.#length > 0) this.#writeAll(this.#buffer.subarray(0, this.#length), this.#start);
    this.#length = 0;
  }

  #writeAll(bytes: Uint8Array, at: number): number {
    if (this.#file.write(bytes, { at }) !== bytes.length) throw new DOMException("the disk is full", "QuotaExceededError");
    return bytes.length;
  }

  write(bytes: Uint8Array, { at }: { at: number }): number {
    this.#drain();
    return this.#writeAll(bytes, at);
  }

  read(into: Uint8Array, { at }: { at: number }): number {
    const offset = at - this.#start;
    if (offset >= 0 && offset + into.length <= this.#length) {
      into.set(this.#buffer.subarray(offset, offset + into.length));
      return into.length;
    }
    if (offset < this.#length && at + into.length > Math.min(this.#start, this.#file.getSize())) this.#drain();
    return this.#file.read(into, { at });
  }

  getSize(): number {
    return Math.max(this.#file.getSize(), this.#length > 0 ? this.#start + this.#length : 0);
  }

  truncate(size: number): void {
    this.#length = Math.max(Math.min(this.#length, size - this.#start), 0);
    this.#drain();
    this.#file.truncate(size);
  }

  flush(): void {
    this.#drain();
    this.#file.flush();
  }

  close(): void {
    this.#drain();
    this.#file.close();
  }
}
