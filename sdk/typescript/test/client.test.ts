// What is particular to JavaScript. The conformance suite covers the rest.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createReadStream, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { Worker } from "node:worker_threads";
import * as browser from "../src/browser/immediate.js";
import { add, append, Decimal, type Fields, filesIn, parse, patch, put, stringify, Tablet, userOf } from "../src/index.js";

const ref = { region: "north", type: "order", id: "17" };
const entry = JSON.stringify(new URL("../src/index.js", import.meta.url).href);
const endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

const folder = mkdtempSync(join(tmpdir(), "grouplog-"));
process.on("exit", () => rmSync(folder, { recursive: true }));
let stores = 0;
const newPath = () => join(folder, `${++stores}.db`);

async function open(t: TestContext): Promise<Tablet> {
  const tablet = await Tablet.open(newPath());
  t.after(() => tablet.close());
  await tablet.setNeeds([{ region: "north", type: "order" }]);
  return tablet;
}

test("each number comes back in a type that holds it", async (t) => {
  const tablet = await open(t);
  const fields = {
    small: 0.1,
    safe: 2 ** 53 - 1,
    long: 2n ** 63n - 1n,
    price: new Decimal("0.1000000000000000000001"),
    huge: new Decimal("1e400"),
  };
  await tablet.apply(put(ref, fields), add(ref, { small: 0.2, safe: 2 }));
  assert.deepEqual((await tablet.get(ref))?.fields, { ...fields, small: 0.3, safe: 2n ** 53n + 1n });
  assert.deepEqual(await tablet.query("SELECT ? AS n, 9e999 AS inf", [2n ** 63n - 1n]), [{ n: 2n ** 63n - 1n, inf: Infinity }]);
});

test("parse leaves digits inside text alone", () => {
  const text = String.raw`[":12345678901234567890","\\",12345678901234567890,"\",1e999",-1e-999,0.30000000000000004]`;
  assert.equal(stringify(parse(text)), text);
  assert.deepEqual(parse("[1.500000000000000000, 1E3, 0e999]"), [1.5, 1000, 0]);
});

test("a value that JSON would change is refused", async (t) => {
  const tablet = await open(t);
  const cycle: unknown[] = [];
  cycle.push(cycle);
  for (const bad of [NaN, Infinity, undefined, new Map([[1, 2]]), [Buffer.alloc(1)], [undefined], () => 1, cycle, Promise.resolve()]) {
    await assert.rejects(tablet.apply(put(ref, { bad } as Fields)), TypeError);
  }
  await assert.rejects(tablet.apply(put({ ...ref, id: "\ud800" }, {})), { code: "invalid_request" });
  await assert.rejects(tablet.apply(put(ref, {}, { require: undefined as never })), { code: "invalid_edit" });
  await assert.rejects(Tablet.open(newPath(), { key: undefined as never }), TypeError);
  assert.deepEqual(await tablet.unsaved(), []);
});

test("calls keep their order without await", async (t) => {
  const tablet = await open(t);
  const numbers = Array.from({ length: 50 }, (_, i) => i);
  const edits = [tablet.apply(put(ref, {})), ...numbers.map((i) => tablet.apply(append(ref, { log: i })))];
  assert.deepEqual((await tablet.get(ref))?.fields.log, numbers);
  await Promise.all(edits);
});

test("the Sync forms see an edit that is not awaited, and read every page", async (t) => {
  const tablet = await open(t);
  const edit = tablet.apply(put(ref, { n: 1 }));
  tablet.applySync(add(ref, { n: 1 }));
  assert.deepEqual(tablet.getSync(ref)?.fields, { n: 2 });
  assert.deepEqual(tablet.selectSync("id = ?", ["17"]), [tablet.getSync(ref)]);
  assert.equal(tablet.querySync(`${endless} SELECT i FROM n LIMIT 100000`).at(-1)?.i, 100_000);
  await edit;
});

test("a signal ends a query, with its reason", async (t) => {
  const tablet = await open(t);
  await assert.rejects(tablet.query(`${endless} SELECT max(i) FROM n`, [], { signal: AbortSignal.timeout(20) }), { name: "TimeoutError" });
});

test("leaving a loop frees its query", async (t) => {
  const tablet = await open(t);
  const wide = `${endless} SELECT zeroblob(300000) FROM n`;
  for (let i = 0; i < 300; i++) for await (const _ of tablet.queryEach(wide)) break; // more than may be open at once
});

test("a stream that fails attaches nothing", async (t) => {
  const tablet = await open(t);
  await tablet.apply(put(ref, {}));
  async function* broken() {
    yield Buffer.from("half");
    throw new Error("unplugged");
  }
  await assert.rejects(tablet.attach(ref, "photo", "a.jpg", broken()), /unplugged/);
  await assert.rejects(tablet.attach(ref, "photo", "a.jpg", createReadStream(newPath())), { code: "ENOENT" });
  const file = await tablet.addFile("b.txt", Buffer.from("whole"));
  await tablet.apply(patch(ref, { file }));
  assert.equal((await tablet.unsentFiles()).length, 1);
  assert.equal((await (await tablet.openFile(file)).read(1, 3)).toString(), "hol");
});

test("an idle tablet does not keep the process alive", () => {
  const script = `const { Tablet } = await import(${entry}); await Tablet.open(process.argv[1], { refreshToken: () => "" }); console.log("open")`;
  assert.equal(execFileSync(process.execPath, ["--input-type=module", "-e", script, newPath()], { timeout: 60_000 }).toString(), "open\n");
});

test("a worker that ends during a call lets go of its store", async () => {
  const path = newPath();
  const script = `const { parentPort, workerData } = require("node:worker_threads");
    import(${entry}).then(async ({ Tablet }) => {
      const tablet = await Tablet.open(workerData);
      tablet.changes().next();
      parentPort.postMessage(await tablet.needs());
    })`;
  const worker = new Worker(script, { eval: true, workerData: path });
  await once(worker, "message");
  await worker.terminate();
  await (await Tablet.open(path)).close();
});

test("signals that Node handles do not disturb calls", { skip: process.platform !== "linux" }, () => {
  // Linux tries the thread whose id is given first, so the signals also land on those of the library.
  const send = "cd /proc/$PPID/task; for i in $(seq 200); do kill -$0 *; sleep 0.005; done";
  const script = `
    import { execFile, execFileSync } from "node:child_process";
    const { patch, put, Tablet } = await import(${entry});
    const tablet = await Tablet.open(${JSON.stringify(newPath())});
    const ref = ${JSON.stringify(ref)};
    await tablet.apply(put(ref, {}));
    execFileSync("true");
    process.on("SIGUSR2", () => {});
    for (const signal of ["USR2", "CHLD"]) {
      let busy = true;
      execFile("sh", ["-c", ${JSON.stringify(send)}, signal], () => { busy = false; });
      for (let n = 0; busy; n++) await Promise.all([tablet.get(ref), tablet.select("1"), tablet.status(), tablet.apply(patch(ref, { n }))]);
    }
    await tablet.close();`;
  execFileSync(process.execPath, ["--input-type=module", "-e", script]);
});

test("a call sees an attach that was not awaited", async (t) => {
  const path = newPath();
  const tablet = await Tablet.open(path);
  await tablet.setNeeds([{ region: "north", type: "order" }]);
  void tablet.apply(put(ref, {}));
  const first = tablet.attach(ref, "photo", "first", Buffer.alloc(5_000_000));
  assert.deepEqual(tablet.getSync(ref)?.fields, { photo: await first });
  const second = tablet.attach(ref, "photo", "second", createReadStream(new URL(import.meta.url)));
  await tablet.close();
  const again = await Tablet.open(path);
  t.after(() => again.close());
  assert.deepEqual((await again.get(ref))?.fields, { photo: await second });
});

test("a stream that is being attached may itself call the tablet", async (t) => {
  const tablet = await open(t);
  await tablet.apply(put(ref, {}));
  async function* report() {
    yield Buffer.from(stringify(await tablet.get(ref)));
  }
  async function* blockingReport() {
    yield Buffer.from(stringify(tablet.getSync(ref)));
  }
  const files = { a: await tablet.attach(ref, "a", "", report()), b: await tablet.attach(ref, "b", "", blockingReport()) };
  assert.deepEqual((await tablet.get(ref))?.fields, files);
});

test("an abort ends an attach whose stream has stalled, and one that rejects has attached nothing", { timeout: 60_000 }, async (t) => {
  const tablet = await open(t);
  await tablet.apply(put(ref, {}));
  const stop = new AbortController();
  async function* stalled() {
    yield Buffer.from("half");
    stop.abort(new Error("given up"));
    await new Promise(() => {});
  }
  await assert.rejects(tablet.attach(ref, "photo", "a.jpg", stalled(), stop), /given up/);
  assert.deepEqual((await tablet.get(ref))?.fields, {});

  const late = new AbortController();
  const attached = tablet.attach(ref, "photo", "b.jpg", Buffer.from("whole"), late);
  const fields = tablet.getSync(ref)?.fields;
  late.abort();
  assert.deepEqual(fields, { photo: await attached });
});

test("a page finds the same users and files as the library", () => {
  const part = (value: unknown) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const names = [undefined, 7, "", "ana", "åna???>>>@example.com", "00u1", "\n00u"];
  const tokens = names.flatMap((sub) => names.map((uid) => ` ${part({ alg: "EdDSA" })}.${part({ sub, uid })}.AA\n`));
  for (const token of [...tokens, "", "a.b.c", `${part({ alg: "EdDSA" })}.${part({ sub: "ana" })}`]) {
    assert.equal(browser.userOf(token), userOf(token), token);
  }
  const $file = "ab".repeat(32);
  const fields = {
    z: [
      { $file, size: 1.5, name: "a.jpg", media_type: "image/jpeg", thumbnail: { $file, size: 1e30 } },
      null,
      { $file, size: -1, name: 2 },
    ],
    a: { 9: { $file, size: 9 }, 10: { $file }, short: { $file: "ab" }, loud: { $file: $file.toUpperCase() } },
    text: JSON.stringify({ $file }),
  };
  assert.equal(filesIn(fields).length, 5);
  assert.deepEqual(browser.filesIn(fields), filesIn(fields));
});
