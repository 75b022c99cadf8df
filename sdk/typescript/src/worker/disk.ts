import { MiB, measureQuota, plenty, prepareProbes } from "./quota.js";
import { type Label, Slot } from "./slot.js";

/** More than a store has files. */
const firstSlots = 24;
/** For the small files that come and go beside a database. */
const margin = 4 * MiB;

/** Each write to a database goes to its log first. So an empty log keeps its room, and a store opens and sends with no quota free. */
const logSuffix = "-wal";

export class DamagedName extends Error {}

/**
 * One store's files, in a folder of the origin's private file system.
 *
 * A browser can make a file's content durable, but not its creation, its deletion or a new name. So the folder has numbered
 * slots that stay, and each says in its content which file it holds.
 */
export class Disk {
  readonly files = new Map<string, Slot>();
  readonly #folder: FileSystemDirectoryHandle;
  readonly #slots: Slot[];
  readonly #cleared: () => void;
  readonly #free: Slot[] = [];
  /** The logs that have been removed, by name. They keep their slots for as long as their databases do. */
  readonly #resting = new Map<string, Slot>();
  #count: number;
  #generation = 0;
  #measured = { at: Number.NEGATIVE_INFINITY, free: 0, reserved: 0 };
  #measuring: Promise<void> | undefined;

  private constructor(folder: FileSystemDirectoryHandle, slots: Slot[], cleared: () => void) {
    this.#cleared = cleared;
    this.#folder = folder;
    this.#slots = slots;
    this.#count = slots.length;
  }

  /** `cleared` is called once the site's data is found to have been deleted. */
  static async mount(name: string, cleared: () => void): Promise<Disk> {
    const folder = await (await navigator.storage.getDirectory()).getDirectoryHandle(name, { create: true });
    await prepareProbes(folder);
    let length = firstSlots;
    for await (const entry of folder.keys()) length = Math.max(length, Number(entry) + 1 || 0);
    const disk = new Disk(folder, await Promise.all(Array.from({ length }, (_, number) => Slot.open(folder, number))), cleared);
    const labelled = disk.#slots.map((slot) => ({ slot, ...parseLabel(slot.readLabel()) }));
    for (const { slot, name, generation } of labelled.sort((a, b) => b.generation - a.generation)) {
      disk.#generation = Math.max(disk.#generation, generation);
      if (name && !disk.files.has(name)) disk.files.set(name, slot);
      else await disk.recycle(slot);
    }
    for (const [name, slot] of disk.files) if (name.endsWith(logSuffix) && slot.resumeHollow()) await disk.remove(slot, name);
    return disk;
  }

  async create(name: string): Promise<Slot> {
    const resting = this.#resting.get(name);
    if (resting && this.#resting.delete(name)) this.files.set(name, resting);
    while (this.#free.length === 0) {
      const slot = await Slot.open(this.#folder, this.#count++);
      this.#slots.push(slot);
      this.#free.push(slot);
    }
    if (!this.files.has(name)) {
      this.#label(this.#free[0] as Slot, name);
      this.#free.shift();
    }
    return this.files.get(name) as Slot;
  }

  /** Makes a file durable. Its handle goes on writing after the site's data has been cleared, so this also looks for the folder. */
  async sync(slot: Slot): Promise<void> {
    slot.flush();
    await this.#folder.getFileHandle("0").catch(this.#noteCleared);
  }

  readonly #noteCleared = (error: Error): never => {
    if (error.name === "NotFoundError") this.#cleared();
    throw error;
  };

  #label(slot: Slot, name: string): void {
    slot.writeLabel({ format: 1, name, generation: ++this.#generation });
    this.files.set(name, slot);
  }

  /** Takes effect with one write, and durably. */
  async rename(slot: Slot, from: string, to: string): Promise<void> {
    const replaced = this.files.get(to);
    if (replaced === slot) return;
    await this.#dropResting(to);
    this.#label(slot, to);
    this.files.delete(from);
    slot.flush();
    if (replaced) await this.#discard(replaced);
  }

  truncate(slot: Slot, size: number): void {
    if (size === 0 && [...this.files].some(([name, named]) => named === slot && name.endsWith(logSuffix))) slot.hollowOut();
    else slot.truncate(size);
  }

  async remove(slot: Slot, name: string): Promise<void> {
    this.files.delete(name);
    if (name.endsWith(logSuffix) && slot.users === 0 && this.files.has(name.slice(0, -logSuffix.length))) {
      slot.hollowOut();
      this.#resting.set(name, slot);
    } else {
      await this.#discard(slot);
      await this.#dropResting(name + logSuffix);
    }
  }

  async #dropResting(name: string): Promise<void> {
    const slot = this.#resting.get(name);
    if (slot && this.#resting.delete(name)) await this.#discard(slot);
  }

  async #discard(slot: Slot): Promise<void> {
    if (slot.users === 0) return this.recycle(slot);
    slot.writeLabel(undefined);
    slot.flush();
  }

  /** Frees a slot, unless it has a name or is open. */
  async recycle(slot: Slot): Promise<void> {
    if (slot.users > 0 || this.isNamed(slot)) return;
    if (slot.reserved > 0) await slot.clear();
    this.#free.push(slot);
  }

  isNamed(slot: Slot): boolean {
    return [...this.files.values()].includes(slot);
  }

  get #reserved(): number {
    return this.#slots.reduce((sum, slot) => sum + slot.reserved, 0);
  }

  /** The bytes by which any open file can still grow, and that with the size of all. The store keeps room to send its edits by it. */
  async space(): Promise<{ free: number; total: number }> {
    const left = () => this.#measured.free - (this.#reserved - this.#measured.reserved);
    const ample = () => this.#measured.free >= plenty && left() >= plenty / 2;
    if (performance.now() - this.#measured.at > (ample() ? 10_000 : this.#measured.free >= plenty ? 0 : 200)) {
      this.#measuring ??= measureQuota(this.#folder)
        .then((free) => {
          this.#measured = { at: performance.now(), free, reserved: this.#reserved };
        }, this.#noteCleared)
        .finally(() => {
          this.#measuring = undefined;
        });
      await this.#measuring;
    }
    const rooms = this.#slots.filter((slot) => slot.users > 0).map((slot) => slot.room(left() - margin));
    const free = ample() ? 2 ** 40 : Math.max(rooms.length > 0 ? Math.min(...rooms) : left() - margin, 0);
    return { free, total: free + this.#reserved };
  }
}

function parseLabel(text: string): Omit<Label, "format"> {
  const [, name, generation] = /^{"format":1,"name":"([\w./-]+)","generation":(\d+)}$/.exec(text) ?? [];
  if (text && !name) throw new DamagedName("one of the store's files is damaged, or of a later release");
  return { name: name ?? "", generation: Number(generation ?? 0) };
}
