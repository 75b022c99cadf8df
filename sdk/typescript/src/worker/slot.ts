import { access } from "./access.js";
import { Gathering } from "./gather.js";
import { reservationFor } from "./quota.js";

/** What a slot holds. Of two slots with one name, the later generation counts. */
export interface Label {
  format: 1;
  name: string;
  generation: number;
}

const labelSize = 512; // one sector, which a disk writes whole
const contentAt = 4096; // which keeps SQLite's pages aligned

/** One of the browser's files: a label as JSON, padded with zeros, and then the content of one of the library's. A free slot has no label. */
export class Slot {
  /** How many descriptors refer to it. */
  users = 0;
  /** How much of the quota it takes. */
  reserved: number;
  readonly #reopen: () => Promise<Gathering>;
  #file: Gathering;

  private constructor(file: Gathering, reopen: () => Promise<Gathering>) {
    this.#file = file;
    this.#reopen = reopen;
    this.reserved = file.getSize();
  }

  static async open(folder: FileSystemDirectoryHandle, number: number): Promise<Slot> {
    const open = async () => new Gathering(await access(folder, String(number)));
    return new Slot(await open(), open);
  }

  readLabel(): string {
    const bytes = new Uint8Array(labelSize);
    this.#file.read(bytes, { at: 0 });
    return new TextDecoder().decode(bytes).replace(/\0+$/, "");
  }

  writeLabel(label: Label | undefined): void {
    const bytes = new Uint8Array(labelSize);
    if (label) new TextEncoder().encodeInto(JSON.stringify(label), bytes);
    this.write(bytes, -contentAt);
  }

  get size(): number {
    return Math.max(this.#file.getSize() - contentAt, 0);
  }

  /** How far it can grow if it may take so much more of the quota. */
  room(quota: number): number {
    let reach = this.reserved;
    while (reservationFor(reach + 1) <= this.reserved + quota) reach = reservationFor(reach + 1);
    return reach - this.#file.getSize();
  }

  read(into: Uint8Array, offset: number): number {
    return this.#file.read(into, { at: contentAt + offset });
  }

  write(bytes: Uint8Array, offset: number): number {
    const at = contentAt + offset;
    // One that needs more of the quota must fail at once.
    if (at + bytes.length > this.reserved) this.#file.write(bytes, { at });
    else this.#file.gather(bytes, at);
    this.#grown(at + bytes.length);
    return bytes.length;
  }

  truncate(size: number): void {
    this.#file.truncate(contentAt + size);
    this.#grown(contentAt + size);
  }

  #grown(size: number): void {
    if (size > this.reserved) this.reserved = reservationFor(size);
  }

  flush(): void {
    this.#file.flush();
  }

  /** Empties it for good. Only closing a file gives its share of the quota back. */
  async clear(): Promise<void> {
    this.#file.truncate(0);
    this.#file.flush();
    this.#file.close();
    this.reserved = 0;
    this.#file = await this.#reopen();
  }
}
