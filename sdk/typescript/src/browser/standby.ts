import type { Raw } from "../platform.js";
import { type Code, cleared, type FromWorker, failure, isPresent, type ToWorker } from "./messages.js";
import { beat } from "./pulse.js";

/** The library's own files. When a tab thaws, the device may be offline, or the app's files may have been replaced. */
let kept: (Code & { url: string }) | undefined;
/** False once a worker has failed to start from those, which a page's Content-Security-Policy may forbid. */
let mayKeep = true;

/** A guest's worker, which hosts the store when no other does. */
export class Standby {
  readonly #worker: Worker;
  #stopBeating = () => {};
  #stopped = false;

  constructor(path: string, ended: (failure: Raw | undefined) => void) {
    const code = mayKeep ? kept : undefined;
    const end = (failure: Raw | undefined) => {
      this.#stop();
      ended(failure);
    };
    // Bundlers know only this spelling of the second.
    this.#worker = code
      ? new Worker(code.url, { type: "module", name: "grouplog" })
      : new Worker(new URL("../worker/main.js", import.meta.url), { type: "module", name: "grouplog" });
    this.#worker.onmessage = ({ data }: MessageEvent<FromWorker>) => {
      if ("code" in data) kept ??= { ...data.code, url: URL.createObjectURL(data.code.script) };
      else if ("holds" in data) {
        this.#stopBeating = beat(data.holds);
        // A page from before its site's data was cleared shares no locks with a worker from after.
        void isPresent(data.holds).then((seen) => seen || this.#stopped || end(cleared));
      } else end(data.failure);
    };
    this.#worker.onerror = ({ message }) => {
      if (code) mayKeep = false;
      end(code ? undefined : failure("failed", message ?? "the library's worker could not be loaded"));
    };
    this.#worker.postMessage({ path, wasm: code?.wasm } satisfies ToWorker);
    // A host in a frozen tab would hold up all the others.
    globalThis.document?.addEventListener("freeze", this.#stop);
  }

  /** Ends the worker, once no other guest needs it as the host. */
  retire(): void {
    this.#worker.postMessage(null);
  }

  readonly #stop = () => {
    this.#stopped = true;
    this.#worker.terminate();
    this.#stopBeating();
    globalThis.document?.removeEventListener("freeze", this.#stop);
  };
}
