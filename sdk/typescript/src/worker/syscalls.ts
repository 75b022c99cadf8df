// In a browser, Go's package os calls a global `fs` with the callbacks of Node's. This is that, for a disk with one folder.
import type { Disk } from "./disk.js";
import { betweenMeasures } from "./quota.js";
import { Slot } from "./slot.js";

const constants = { O_WRONLY: 1, O_RDWR: 2, O_CREAT: 64, O_EXCL: 128, O_TRUNC: 512, O_APPEND: 1024, O_DIRECTORY: 65536 };

/** A folder, or one of SQLite's lock files. They are kept in memory, so that a killed worker leaves no lock behind. */
type Marker = { folder: boolean };

/** How long file work may keep the worker from its messages, in milliseconds. */
const turn = 50;

class Errno {
  readonly code: string;

  constructor(code: string) {
    this.code = code;
  }
}

function fail(code: string): never {
  throw new Errno(code);
}

function errnoOf(error: unknown): Errno {
  if (error instanceof Errno) return error;
  if ((error as Error).name === "QuotaExceededError") return new Errno("ENOSPC");
  console.error("grouplog:", error);
  return new Errno("EIO");
}

function print(bytes: Uint8Array): number {
  console.error(new TextDecoder().decode(bytes));
  return bytes.length;
}

function operations(disk: Disk) {
  const markers = new Map<string, Marker>([["/", { folder: true }]]);
  const descriptors = new Map<number, { file: Slot | Marker; offset: number; appends: boolean }>();
  const inodes = new WeakMap<object, number>();
  let [lastDescriptor, lastInode] = [2, 0];

  const lookUp = (path: string) => disk.files.get(path) ?? markers.get(path);
  const opened = (fd: number) => descriptors.get(fd) ?? fail("EBADF");
  const slotOf = (file: Slot | Marker | undefined) => (file instanceof Slot ? file : fail(file ? "EINVAL" : "ENOENT"));
  const mark = (path: string, marker: Marker) => (lookUp(path) ? fail("EEXIST") : markers.set(path, marker) && marker);
  const describe = (file: Slot | Marker = fail("ENOENT")) => {
    if (!inodes.has(file)) inodes.set(file, ++lastInode);
    const [size, folder] = file instanceof Slot ? [file.size, false] : [0, file.folder];
    // The store uses a file's time only to notice another program's writes, and no other can reach these.
    const same = { dev: 1, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 4096, blocks: 0, atimeMs: 0, mtimeMs: 0, ctimeMs: 0 };
    return { ...same, ino: inodes.get(file), mode: folder ? 0o40700 : 0o100600, size, isDirectory: () => folder };
  };
  const descriptorOf = (file: Slot | Marker, flags: number) => {
    if (flags & constants.O_TRUNC) slotOf(file).truncate(0);
    if (file instanceof Slot) file.users++;
    descriptors.set(++lastDescriptor, { file, offset: 0, appends: (flags & constants.O_APPEND) !== 0 });
    return lastDescriptor;
  };
  const transfer = (direction: "read" | "write") => (fd: number, bytes: Uint8Array, _start: 0, _length: number, at: number | null) => {
    if (fd <= 2) return direction === "write" ? print(bytes) : 0;
    const descriptor = opened(fd);
    const slot = slotOf(descriptor.file);
    const count = slot[direction](bytes, at ?? (descriptor.appends && direction === "write" ? slot.size : descriptor.offset));
    if (at === null) descriptor.offset += count;
    return count;
  };
  const stat = (path: string) => describe(lookUp(path));
  return {
    open(path: string, flags: number) {
      const file = lookUp(path);
      if (file) return flags & constants.O_EXCL ? fail("EEXIST") : descriptorOf(file, flags);
      if (!(flags & constants.O_CREAT)) fail("ENOENT");
      if (path.endsWith(".lock")) return descriptorOf(mark(path, { folder: false }), flags);
      return disk.create(path).then((slot) => descriptorOf(slot, flags));
    },
    close(fd: number) {
      const { file } = opened(fd);
      descriptors.delete(fd);
      return file instanceof Slot && --file.users === 0 && !disk.isNamed(file) ? disk.recycle(file) : undefined;
    },
    read: transfer("read"),
    write: transfer("write"),
    fsync(fd: number) {
      const { file } = opened(fd);
      return file instanceof Slot ? disk.sync(file) : undefined;
    },
    ftruncate: (fd: number, size: number) => disk.truncate(slotOf(opened(fd).file), size),
    truncate: (path: string, size: number) => disk.truncate(slotOf(lookUp(path)), size),
    fstat: (fd: number) => describe(opened(fd).file),
    stat,
    lstat: stat,
    fchmod() {},
    readdir: () => [...disk.files.keys()].map((path) => path.slice("/".length)),
    mkdir: (path: string) => void mark(path, { folder: true }),
    rmdir: (path: string) => void (markers.delete(path) || fail("ENOENT")),
    unlink: (path: string) => (markers.delete(path) ? undefined : disk.remove(slotOf(lookUp(path)), path)),
    rename: (from: string, to: string) => disk.rename(slotOf(lookUp(from)), from, to),
  };
}

/** These are tried again if the quota is full, since another store may only have been measuring it. */
const growing = ["open", "write", "ftruncate"];

type Callback = (error: Errno | null, result?: unknown) => void;

/** Returns `fs`, and the imports with which dbfile/direct_js.go goes around it. */
export function systemCalls(disk: Disk, memory: () => ArrayBuffer) {
  const all = operations(disk);
  const calls: { [name: string]: unknown } = {
    constants,
    writeSync: (_: number, bytes: Uint8Array) => print(bytes),
    space: () => disk.space(),
  };
  const { port1, port2 } = new MessageChannel(); // unlike a timer, its message comes without a delay
  const paused: (() => void)[] = [];
  let turnBegan = 0;
  port1.onmessage = () => {
    turnBegan = performance.now();
    paused.shift()?.();
  };
  for (const [name, operation] of Object.entries<(...args: never[]) => unknown>(all)) {
    const run = (args: never[], done: Callback) => {
      const settle = (outcome: Promise<unknown>, failed: (error: unknown) => void) =>
        void outcome.then((value) => done(null, value), failed);
      const failed = (error: unknown) => {
        const errno = errnoOf(error);
        if (errno.code !== "ENOSPC" || !growing.includes(name)) return done(errno);
        settle(
          betweenMeasures(() => operation(...args)),
          (error) => done(errnoOf(error)),
        );
      };
      let result: unknown;
      try {
        result = operation(...args);
      } catch (error) {
        return failed(error);
      }
      if (result instanceof Promise) settle(result, failed);
      else done(null, result);
    };
    calls[name] = (...args: never[]) => {
      const done = args.pop() as unknown as Callback;
      if (performance.now() - turnBegan < turn) return run(args, done);
      paused.push(() => run(args, done));
      port2.postMessage(null);
    };
  }
  const direct = (transfer: typeof all.read) => (fd: number, address: number, size: number, at: number) => {
    try {
      return performance.now() - turnBegan < turn && transfer(fd, new Uint8Array(memory(), address >>> 0, size), 0, size, at) === size;
    } catch {
      return false; // Go then asks `fs`, which names the error
    }
  };
  return { fs: calls, imports: { read: direct(all.read), write: direct(all.write) } };
}
