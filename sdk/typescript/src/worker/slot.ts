import { access } from "./access.js";
import { Gathering } from "./gather.js";
import { fits, MiB, reservationFor } from "./quota.js";

/** What a slot holds. Of two slots with one name, the later generation counts. */
export interface Label {
  format: 1;
  name: string;
  generation: number;
}

const labelSize = 512; // one sector, which a disk writes whole
const contentAt = 4096; // which keeps SQLite's pages aligned
/** What an empty file keeps of its share of the quota. */
const mostHeld = 4 * MiB;

/** One of the browser's files: a label as JSON, padded with zeros, and then the content of one of the library's. A free slot has no label. */
export class Slot {
  /** How many descriptors refer to it. */
  users = 0;
  /** How much of the quota it takes. */
  reserved: number;
  readonly #reopen: () => Promise<Gathering>;
  #file: Gathering;
  /** It is empty, and its length only holds room. */
  #hollow = false;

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
    return this.#hollow ? 0 : Math.max(this.#file.getSize() - contentAt, 0);
  }

  /** How far it can grow if it may take so much more of the quota. */
  room(quota: number): number {
    let reach = this.reserved;
    while (reservationFor(reach + 1) <= this.reserved + quota) reach = reservationFor(reach + 1);
    return reach - Math.min(this.#file.getSize(), contentAt + this.size);
  }

  read(into: Uint8Array, offset: number): number {
    return this.#hollow ? 0 : this.#file.read(into, { at: contentAt + offset });
  }

  write(bytes: Uint8Array, offset: number): number {
    if (this.#hollow) this.truncate(0);
    const at = contentAt + offset;
    // One that needs more of the quota must fail at once.
    if (at + bytes.length > this.reserved) this.#file.write(bytes, { at });
    else this.#file.gather(bytes, at);
    this.#grown(at + bytes.length);
    return bytes.length;
  }

  truncate(size: number): void {
    this.#file.truncate(contentAt + size);
    this.#hollow = false;
    this.#grown(contentAt + size);
  }

  /** Empties it, but keeps its share of the quota. That outlasts the worker only as a length, so the file is left full of zeros. */
  hollowOut(): void {
    if (this.#hollow) return;
    if (this.size > 0) this.truncate(0);
    this.#file.flush(); // or else a power cut could bring back parts of the content
    this.#hollow = true;
    for (const length of [Math.min(this.reserved, mostHeld), MiB]) {
      if (length > this.#file.getSize() && fits(this.#file, length)) this.#grown(length);
    }
  }

  /** Reports whether an earlier worker has left it so, and then takes it for empty. */
  resumeHollow(): boolean {
    if (this.#file.getSize() > mostHeld) return false;
    const content = new Uint8Array(this.size);
    this.read(content, 0);
    this.#hollow = content.every((byte) => byte === 0);
    return this.#hollow;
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
    this.#hollow = false;
    this.#file = await this.#reopen();
  }
}
