// A guest's worker. It waits its turn, and then hosts the store until the last guest has left.
import { cleared, type Ended, type FromWorker, failure, hold, storeName, type ToWorker } from "../browser/messages.js";
import { beat } from "../browser/pulse.js";
import { DamagedName, Disk } from "./disk.js";
import { Host } from "./host.js";
import { Library } from "./library.js";

let host: Host | undefined;

function end(ended: Ended = {}): void {
  postMessage(ended);
}

async function download(url: URL | string): Promise<Response> {
  const response = await fetch(url);
  if (!response.ok) throw new Error(`${url} answers with ${response.status}`);
  return response;
}

const downloadWasm = () => download(new URL("./grouplog.wasm", import.meta.url));

/** Gives the page the code for its later workers. A device that is short of space may refuse so large a blob. */
async function keepCode(): Promise<Blob> {
  const wasm = await (await downloadWasm()).blob();
  download(location.href)
    .then(async (script) => postMessage({ code: { script: await script.blob(), wasm } } satisfies FromWorker))
    .catch(() => {}); // they then load as this one has
  return wasm;
}

/** Compiling from the stream would hold further copies of the code, for 50 MiB more at the peak. */
async function compile(source: Blob | Promise<Response>): Promise<WebAssembly.Module> {
  const bytes = await (await source).arrayBuffer();
  const module = WebAssembly.compile(bytes);
  bytes.transfer(0); // which frees them at once
  return module;
}

async function take(name: string): Promise<void> {
  await hold(name);
  beat(name);
  postMessage({ holds: name } satisfies FromWorker);
}

async function serve(name: string, wasm: Blob | undefined): Promise<void> {
  // When its turn comes, the device may be offline, or the app's files may have been replaced.
  const [blob] = await Promise.all([wasm ?? keepCode().catch(() => undefined), take(name)]);
  const [module, disk] = await Promise.all([compile(blob ?? downloadWasm()), Disk.mount(name, () => end({ failure: cleared }))]);
  host = new Host(name, await Library.start(module, disk, crashed), disk, end);
}

function crashed(reason: string): void {
  end({ failure: failure("internal", `the library has stopped, and the store must be opened again: ${reason}`) });
}

addEventListener("error", (event) => {
  event.preventDefault();
  crashed(event.message);
});
addEventListener("unhandledrejection", (event) => crashed(String(event.reason)));

self.onmessage = ({ data }: MessageEvent<ToWorker>) => {
  if (data === null) return host ? host.endIfIdle() : end();
  serve(storeName(data.path), data.wasm).catch((error) => {
    const code = error instanceof DamagedName ? "damaged" : error.name === "QuotaExceededError" ? "disk_full" : "failed";
    end({ failure: failure(code, `the library could not be started: ${error}`) });
  });
};
