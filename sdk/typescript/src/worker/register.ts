import { sha256 } from "../browser/messages.js";
import type { Disk } from "./disk.js";
import { betweenMeasures } from "./quota.js";

/** What holds for all of a store's tabs, including those that are frozen and hear nothing. */
export interface Entry {
  /** Who is signed in, or "". */
  user: string;
  /** The app has said so, and a refresh cannot change it. */
  named: boolean;
  /** Tells which tab has the user's latest token. The token itself is never stored. */
  digest: string;
  /** When one of those last changed. */
  at: number;
  /** The `signedInAt` of the guest that brought this user. */
  since: number;
  metered: boolean;
  /** A guest's name, or "". */
  suspendedBy: string;
}

const path = "/sign-in";
const nonceSize = 12;
const tagSize = 16;
/** Each entry is padded to this, so that replacing it takes no more of the quota. */
const usualSize = 1024;

/** Keeps one entry beside the store, sealed under the store's key. Without a key, the seal is only a checksum. */
export class Register {
  readonly #disk: Disk;
  readonly #key: CryptoKey;

  private constructor(disk: Disk, key: CryptoKey) {
    this.#disk = disk;
    this.#key = key;
  }

  static async open(disk: Disk, key = ""): Promise<Register> {
    return new Register(disk, await crypto.subtle.importKey("raw", await sha256(path + key), "AES-GCM", false, ["encrypt", "decrypt"]));
  }

  async read(): Promise<Entry | undefined> {
    const slot = this.#disk.files.get(path);
    if (!slot) return undefined;
    const bytes = new Uint8Array(slot.size);
    slot.read(bytes, 0);
    return crypto.subtle.decrypt({ name: "AES-GCM", iv: bytes.subarray(0, nonceSize) }, this.#key, bytes.subarray(nonceSize)).then(
      (text) => JSON.parse(new TextDecoder().decode(text)),
      () => undefined,
    );
  }

  /** If the quota has no room for the entry, it leaves none, so that the store can still send its edits. */
  async write(entry: Entry): Promise<void> {
    const text = new TextEncoder().encode(JSON.stringify(entry));
    const padded = new Uint8Array(Math.max(text.length, usualSize)).fill(" ".charCodeAt(0));
    padded.set(text);
    const bytes = new Uint8Array(nonceSize + padded.length + tagSize);
    const iv = crypto.getRandomValues(bytes.subarray(0, nonceSize));
    bytes.set(new Uint8Array(await crypto.subtle.encrypt({ name: "AES-GCM", iv }, this.#key, padded)), nonceSize);
    await betweenMeasures(() => this.#store(bytes));
  }

  async #store(bytes: Uint8Array): Promise<void> {
    let slot = this.#disk.files.get(path);
    try {
      slot ??= await this.#disk.create(path);
      slot.write(bytes, 0);
      slot.truncate(bytes.length);
      slot.flush();
    } catch (error) {
      if ((error as Error).name !== "QuotaExceededError") throw error;
      if (slot) await this.#disk.remove(slot, path);
    }
  }
}
