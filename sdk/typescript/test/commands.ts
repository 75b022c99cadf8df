// Plays the app in the conformance suite. sdk/conformance/README.md describes the commands.
import { platform } from "#platform";
import * as grouplog from "../src/index.js";
import { absent, type Changes, Decimal, type Edit, type Fields, GrouplogError, type Ref, Tablet } from "../src/index.js";

// biome-ignore lint/suspicious/noExplicitAny: commands are the suite's JSON
type Data = any;

let tablet: Tablet;
let refreshes = 0;
const jobs = new Map<string, { stop: AbortController; seen: unknown[]; result: Promise<unknown> }>();

/** What differs between Node and a browser. */
export interface Surroundings {
  /** The calls that have a Sync form use it. */
  blocking: boolean;
  read(path: string): grouplog.Content;
  write(path: string, reader: grouplog.FileReader): Promise<unknown>;
}

const localCalls = (blocking: boolean) => ({
  apply: (...edits: Edit[]) => (blocking ? tablet.applySync(...edits) : tablet.apply(...edits)),
  get: (name: Ref) => (blocking ? tablet.getSync(name) : tablet.get(name)),
  select: (sql: string, args: Data) => (blocking ? tablet.selectSync(sql, args) : tablet.select(sql, args)),
  query: (sql: string, args: Data) => (blocking ? tablet.querySync(sql, args) : tablet.query(sql, args)),
});

function order(number: number): Ref {
  return { region: "north", type: "order", id: String(number) };
}

function ref(text: string): Ref {
  const [region = "", type = "", id = ""] = text.split("/");
  return { region, type, id };
}

function value(data: Data): Data {
  if (data?.$absent) return absent;
  return data?.$bytes === undefined ? data : platform.fromBase64(data.$bytes);
}

function fields(data: Data): Changes {
  return Object.fromEntries(Object.entries(data).map(([name, item]) => [name, value(item)]));
}

function edit({ op, ref: name, fields: data, to, ...options }: Data): Edit {
  if (options.require) options.require = fields(options.require);
  if (op === "delete") return grouplog.remove(ref(name), options);
  if (op === "move") return grouplog.move(ref(name), to, options);
  const builders = { put: grouplog.put, patch: grouplog.patch, add: grouplog.add, append: grouplog.append };
  return builders[op as "put"](ref(name), fields(data) as Fields, options);
}

function shown(item: unknown): unknown {
  if (item === undefined) return null;
  if (item === absent) return { $absent: true };
  if (item instanceof Uint8Array) return { $bytes: platform.toBase64(item) };
  if (item instanceof GrouplogError) return { code: item.code };
  if (item instanceof Date) return item.getTime();
  if (Array.isArray(item)) return item.map(shown);
  if (typeof item !== "object" || item === null || item instanceof Decimal) return item;
  return Object.fromEntries(Object.entries(item).map(([name, member]) => [name, shown(member)]));
}

async function run(c: Data, around: Surroundings, signal: AbortSignal, seen: unknown[]): Promise<unknown> {
  const local = localCalls(around.blocking);
  const save = async (reader: grouplog.FileReader, path: string) => {
    await around.write(path, reader);
    reader.close();
    return reader.size;
  };
  const options = { signal };
  const args = c.args?.map(value);
  const follow = async (items: AsyncIterable<unknown>) => {
    for await (const item of items) seen.push(item);
  };
  const count = async (items: AsyncIterable<unknown>) => follow(items).then(() => seen.length);
  const job = () => jobs.get(c.job) as NonNullable<ReturnType<typeof jobs.get>>;
  const commands: { [name: string]: () => unknown } = {
    async open() {
      const { key, refresh, ...config } = c.config;
      refreshes = 0;
      if (key) config.key = value(key);
      if (refresh !== undefined) {
        config.refreshToken = async () => {
          refreshes++;
          const replaced = Reflect.get(globalThis, "refreshWith"); // by a case's script
          if (replaced) return replaced();
          if (!refresh) throw new Error("the identity provider is down");
          return refresh;
        };
      }
      tablet = await Tablet.open(c.path, config);
    },
    close: () => tablet.close(),
    suspend: () => tablet.suspend(),
    resume: () => tablet.resume(),
    setToken: () => tablet.setToken(c.token),
    setUser: () => tablet.setUser(c.user),
    userOf: () => grouplog.userOf(c.token),
    refreshes: () => refreshes,
    setNeeds: () => tablet.setNeeds(c.needs),
    needs: () => tablet.needs(),
    ready: () => tablet.ready(c.need),
    apply: () => local.apply(...c.edits.map(edit)),
    unsaved: () => tablet.unsaved(),
    withdraw: () => tablet.withdraw(c.call),
    problems: () => tablet.problems(),
    resolve: () => tablet.resolve(c.ids, ...(c.edits ?? []).map(edit)),
    async retryProblems() {
      const problems = await tablet.problems();
      await tablet.resolve(
        problems.map((p) => p.id),
        ...problems.map((p) => p.edit),
      );
    },
    get: () => local.get(ref(c.ref)),
    list: () => tablet.list(c.table),
    select: () => local.select(c.sql, args),
    query: () => local.query(c.sql, args),
    selectEach: () => count(tablet.selectEach(c.sql, args, options)),
    queryEach: () => count(tablet.queryEach(c.sql, args, options)),
    watchSelect: () => follow(tablet.watchSelect(c.sql, args, options)),
    watchQuery: () => follow(tablet.watchQuery(c.sql, args, options)),
    changes: () => follow(tablet.changes(options)),
    index: () => tablet.index(...c.fields),
    dropIndex: () => tablet.dropIndex(...c.fields),
    indexText: () => tablet.indexText(c.type, ...c.fields),
    indexLocation: () => tablet.indexLocation(c.type, ...c.fields),
    search: () => tablet.search({ ...c.search, args }, options),
    watchSearch: () => follow(tablet.watchSearch({ ...c.search, args }, options)),
    needsAround: () => tablet.needsAround(c.table, c.circle),
    sync: () => tablet.sync(options),
    syncRecords: () => tablet.syncRecords(options),
    syncFor: () => tablet.syncFor(c.limitMs, options),
    setProxy: () => tablet.setProxy(c.proxy),
    syncFirst: () => tablet.syncFirst(c.needs, async () => seen.push(await tablet.ready(c.needs[0])), options),
    live: () => tablet.live(options),
    linkUp: () => tablet.linkUp(),
    setMetered: () => tablet.setMetered(c.metered),
    status: () => tablet.status(),
    progress: () => follow(tablet.progress(options)),
    addFile: () => tablet.addFile(c.name, around.read(c.path)),
    attach: () => tablet.attach(ref(c.ref), c.field, c.name, around.read(c.path)),
    filesIn: async () => grouplog.filesIn((await tablet.get(ref(c.ref)))?.fields ?? {}),
    fetch: async () => save(await tablet.fetch(ref(c.ref), c.file, options), c.path),
    openFile: async () => save(await tablet.openFile(c.file), c.path),
    removeFile: () => tablet.removeFile(c.file),
    fileStatus: () => tablet.fileStatus(c.file),
    unsentFiles: () => tablet.unsentFiles(),
    fileProgress: () => follow(tablet.fileProgress(options)),
    setPrefetch: () => tablet.setPrefetch(c.policies),
    prefetches: () => tablet.prefetches(),
    script: () => new Function("tablet", "grouplog", "seen", "step", `return (async () => { ${c.body} })()`)(tablet, grouplog, seen, c),
    seen: () => job().seen,
    await: () => job().result,
    cancel() {
      job().stop.abort();
      return job().result;
    },
    async repeatEdit() {
      for (let i = 0; i < c.times; i++) await local.apply(grouplog.patch(order(i % c.among), { visits: c.first + i }));
    },
    async repeatSelect() {
      let hours = 0;
      for (let i = 0; i < c.times; i++) {
        for (const record of await local.select(c.sql, [`crew ${i % c.among}`])) hours += record.fields.hours as number;
      }
      return hours;
    },
    async repeatGet() {
      let hours = 0;
      for (let i = 0; i < c.times; i++) hours += (await local.get(order(i % c.among)))?.fields.hours as number;
      return hours;
    },
  };
  return (commands[c.do] as () => unknown)();
}

function failure(error: unknown): unknown {
  const code = error instanceof GrouplogError ? error.code : (error as Error).name === "AbortError" ? "cancelled" : "crash";
  return { error: code, message: String(error) };
}

export async function play(line: string, around: Surroundings): Promise<string> {
  const command: Data = grouplog.parse(line);
  const [stop, seen] = [new AbortController(), []];
  const result = run(command, around, stop.signal, seen);
  const answer = result.then((ok) => ({ ok: shown(ok) }), failure);
  if (command.as) jobs.set(command.as, { stop, seen, result });
  return grouplog.stringify(command.as ? { ok: null } : await answer);
}
