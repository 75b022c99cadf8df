// The library in Node, through addon.c.
import { createRequire } from "node:module";
import { isMainThread } from "node:worker_threads";
import type { Core, Platform } from "./platform.js";

interface Addon extends Core {
  /** Makes the signal handlers that have appeared since safe for the library's stacks. */
  protect(): void;
}

export const platform: Platform = {
  connect(listener) {
    const addon: Addon = createRequire(import.meta.url)(`../native/${process.platform}-${process.arch}/grouplog.node`).connect(listener);
    // Node's own listener, which comes first, has just installed a signal's handler. A worker is not told, so it keeps looking.
    if (isMainThread) process.on("newListener", addon.protect);
    else setInterval(addon.protect, 50).unref();
    return addon;
  },
  persist: async () => true,
  persisted: async () => true,
  fromText: (text) => Buffer.from(text),
  fromBase64: (text) => Buffer.from(text, "base64"),
  toBase64: (bytes) => Buffer.from(bytes.buffer, bytes.byteOffset, bytes.byteLength).toString("base64"),
  allocate: (size) => Buffer.alloc(size),
};
