import "./wasm_exec.js";
import { Kind, type Raw } from "../platform.js";
import type { Disk } from "./disk.js";
import { systemCalls } from "./syscalls.js";

/** What sdk/browser exports. */
interface Exports {
  start(handle: number, method: string, request: Uint8Array, canceller: number, done: Done): void;
  canceller(): number;
  release(handle: number): void;
  reads: string[];
}

type Done = (kind: number, handle: number, data: Uint8Array) => void;

/** The Go library, running in this worker. */
export class Library {
  readonly exports: Exports;

  private constructor(exports: Exports) {
    this.exports = exports;
  }

  static async start(module: WebAssembly.Module, disk: Disk, crashed: (reason: string) => void): Promise<Library> {
    const go = new Go();
    const { fs, imports } = systemCalls(disk, () => (instance.exports.mem as WebAssembly.Memory).buffer);
    const instance: WebAssembly.Instance = await WebAssembly.instantiate(module, { ...go.importObject, disk: imports });
    const started = new Promise<Exports>((grouplogStarted) => Object.assign(globalThis, { grouplogStarted, fs }));
    void go.run(instance).then(() => crashed("the console says why"));
    return new Library(await started);
  }

  /** Starts a method before it returns. A request that is not bytes is sent as JSON. */
  call(handle: number, method: string, request: unknown = new Uint8Array(), canceller = 0): Promise<Raw> {
    const bytes = request instanceof Uint8Array ? request : new TextEncoder().encode(JSON.stringify(request));
    return new Promise((resolve) =>
      this.exports.start(handle, method, bytes, canceller, (kind, made, data) =>
        resolve([kind, made, kind === Kind.bytes ? data : new TextDecoder().decode(data)]),
      ),
    );
  }
}
