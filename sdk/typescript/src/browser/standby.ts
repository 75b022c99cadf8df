import type { Raw } from "../platform.js";
import { type Ended, failure } from "./messages.js";

/** A guest's worker, which hosts the store when no other does. */
export class Standby {
  readonly #worker = new Worker(new URL("../worker/main.js", import.meta.url), { type: "module", name: "grouplog" });

  constructor(path: string, ended: (failure: Raw | undefined) => void) {
    const end = ({ failure }: Ended) => {
      this.#stop();
      ended(failure);
    };
    this.#worker.onmessage = ({ data }) => end(data);
    this.#worker.onerror = ({ message }) => end({ failure: failure("failed", message ?? "the library's worker could not be loaded") });
    this.#worker.postMessage(path);
    // A host in a frozen tab would hold up all the others.
    globalThis.document?.addEventListener("freeze", this.#stop);
  }

  /** Ends the worker, once no other guest needs it as the host. */
  retire(): void {
    this.#worker.postMessage(null);
  }

  readonly #stop = () => {
    this.#worker.terminate();
    globalThis.document?.removeEventListener("freeze", this.#stop);
  };
}
