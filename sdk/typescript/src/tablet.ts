import { platform } from "#platform";
import { type Content, FileReader, writeFile } from "./files.js";
import { type Cancellable, GrouplogError, invoke, invokeSync, itemsOf, library, own, type Reply, release } from "./native.js";
import {
  base64,
  decodeCall,
  decodeError,
  decodeFound,
  decodeProblem,
  decodeProgress,
  decodeRecord,
  decodeRow,
  decodeStatus,
  encodeEdit,
  encodeQuery,
  encodeRef,
  encodeSearch,
} from "./shapes.js";
import type {
  Attachment,
  Call,
  Config,
  Edit,
  FileStatus,
  Found,
  GeoCircle,
  LocalRecord,
  Need,
  Prefetch,
  Problem,
  Progress,
  Ref,
  Row,
  Search,
  SqlValue,
  Status,
  Table,
} from "./types.js";

/** The lasting id of the user that a token names. */
export function userOf(token: string): string {
  return invokeSync<string>(library, "userOf", token).value;
}

/** One device's store, and its connection to the cluster. A call sees every edit that was made before it, awaited or not. */
export class Tablet implements AsyncDisposable {
  readonly #handle: number;
  readonly #disown: () => void;
  readonly #streaming = new Set<number>();
  #closing: Promise<void> | undefined;

  private constructor(handle: number) {
    this.#handle = handle;
    this.#disown = own(handle);
  }

  /** Opens the store in this file, or creates it. In a browser, the path is only a name. It does not use the network. */
  static async open(path: string, config: Config = {}): Promise<Tablet> {
    const { refreshToken, key, ...rest } = config;
    if ("key" in config && !(key instanceof Uint8Array)) throw new TypeError("the key must be a Uint8Array");
    const { handle } = await invoke(library, "open", { ...rest, path, key: key && base64(key), refreshes: refreshToken !== undefined });
    const tablet = new Tablet(handle);
    if (refreshToken) void tablet.#serveTokens(refreshToken).catch(ignoreClosed);
    return tablet;
  }

  /** Ends any sync and every watch, and releases the store. Queued edits wait in it. */
  close(): Promise<void> {
    this.#closing ??= this.#call<void>("close").finally(this.#disown);
    return this.#closing;
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** Closes the store's files and lets go of their locks. Until `resume`, syncs and watches pause, and other calls fail. */
  suspend(): Promise<void> {
    return this.#call("suspend");
  }

  resume(): Promise<void> {
    return this.#call("resume");
  }

  /** Asks a browser again to keep the store, as `open` has, and gives its answer. See `Status.persistent`. */
  persistent(): Promise<boolean> {
    return platform.persist();
  }

  /** Replaces the token. Later edits belong to its user. */
  setToken(token: string): Promise<void> {
    return this.#call("setToken", token);
  }

  /** Says who has signed in, when there is no token for them yet. Later edits are theirs. */
  setUser(user: string): Promise<void> {
    return this.#call("setUser", user);
  }

  /** Replaces what the device wants, in the order of download. The store remembers it. */
  setNeeds(needs: readonly Need[]): Promise<void> {
    return this.#call("setNeeds", needs);
  }

  needs(): Promise<Need[]> {
    return this.#call("needs");
  }

  /** Whether the device holds all of a need, as of some sync. */
  ready(need: Need): Promise<boolean> {
    return this.#call("ready", need);
  }

  /** Queues edits durably, and shows their effect at once. Those to one region all apply on the server, or none does. */
  async apply(...edits: readonly Edit[]): Promise<void> {
    await this.#call("apply", edits.map(encodeEdit));
  }

  /** The calls that are not saved yet, oldest first. */
  async unsaved(): Promise<Call[]> {
    return (await this.#call<Call[]>("unsaved")).map(decodeCall);
  }

  /** Takes back a call that has not been sent. */
  withdraw(call: number): Promise<void> {
    return this.#call("withdraw", call);
  }

  /** The unresolved problems, oldest first. */
  async problems(): Promise<Problem[]> {
    return (await this.#call<Problem[]>("problems")).map(decodeProblem);
  }

  /** Dismisses problems by id, and in the same transaction applies any edits that put them right. */
  async resolve(ids: number | readonly number[], ...edits: readonly Edit[]): Promise<void> {
    await this.#call("resolve", { ids: [ids].flat(), edits: edits.map(encodeEdit) });
  }

  async get(ref: Ref): Promise<LocalRecord | undefined> {
    const record = await this.#call<LocalRecord | null>("get", encodeRef(ref));
    return record ? decodeRecord(record) : undefined;
  }

  /** A table's records, by place and then id. */
  list({ region, type }: Table, options?: Cancellable): Promise<LocalRecord[]> {
    return this.select("region = ? AND type = ? ORDER BY key", [region, type], options);
  }

  /** The records that match an SQL condition, which may end in ORDER BY or LIMIT. */
  select(where: string, args: readonly SqlValue[] = [], options?: Cancellable): Promise<LocalRecord[]> {
    return this.#all("select", encodeQuery(where, args), decodeRecord, options);
  }

  /** `select` for a large result: it holds one page at a time, all as of one moment. */
  selectEach(where: string, args: readonly SqlValue[] = [], options?: Cancellable): AsyncGenerator<LocalRecord, void> {
    return this.#each("select", encodeQuery(where, args), decodeRecord, options);
  }

  /** Runs read-only SQL over the view `records`. */
  query(sql: string, args: readonly SqlValue[] = [], options?: Cancellable): Promise<Row[]> {
    return this.#all("query", encodeQuery(sql, args), decodeRow, options);
  }

  /** `query` for a large result. */
  queryEach(sql: string, args: readonly SqlValue[] = [], options?: Cancellable): AsyncGenerator<Row, void> {
    return this.#each("query", encodeQuery(sql, args), decodeRow, options);
  }

  /** Yields the result of `select` at once, and then whenever it differs. */
  watchSelect(where: string, args: readonly SqlValue[] = [], options?: Cancellable): AsyncGenerator<LocalRecord[], void> {
    return this.#follow("watchSelect", encodeQuery(where, args), (records: LocalRecord[]) => records.map(decodeRecord), options);
  }

  /** Yields the result of `query` at once, and then whenever it differs. */
  watchQuery(sql: string, args: readonly SqlValue[] = [], options?: Cancellable): AsyncGenerator<Row[], void> {
    return this.#follow("watchQuery", encodeQuery(sql, args), (rows: Row[]) => rows.map(decodeRow), options);
  }

  /** Yields the tables whose records, states or problems have changed since the last item. */
  changes(options?: Cancellable): AsyncGenerator<Table[], void> {
    return this.#follow("changes", undefined, (tables: Table[]) => tables, options);
  }

  /** `apply` on this thread, which it blocks until the edits are on disk. The `Sync` forms save two switches of thread, and need Node. */
  applySync(...edits: readonly Edit[]): void {
    this.#callSync("apply", edits.map(encodeEdit));
  }

  getSync(ref: Ref): LocalRecord | undefined {
    const record = this.#callSync<LocalRecord | null>("get", encodeRef(ref)).value;
    return record ? decodeRecord(record) : undefined;
  }

  selectSync(where: string, args: readonly SqlValue[] = []): LocalRecord[] {
    return this.#allSync<LocalRecord>("select", encodeQuery(where, args)).map(decodeRecord);
  }

  querySync(sql: string, args: readonly SqlValue[] = []): Row[] {
    return this.#allSync<Row>("query", encodeQuery(sql, args)).map(decodeRow);
  }

  /** Speeds up queries that compare or sort by `field(fields, 'name')`. The index stays in the store, and edits go on while it is built. */
  index(...fields: readonly string[]): Promise<void> {
    return this.#call("index", fields);
  }

  dropIndex(...fields: readonly string[]): Promise<void> {
    return this.#call("dropIndex", fields);
  }

  /** Says in which fields of a type a search looks for words. Other fields replace the index, and none drop it. */
  indexText(type: string, ...fields: readonly string[]): Promise<void> {
    return this.#call("indexText", { type, fields });
  }

  /** The same for a type's location: a latitude's field and a longitude's, or one with a GeoJSON geometry. */
  indexLocation(type: string, ...fields: readonly string[]): Promise<void> {
    return this.#call("indexLocation", { type, fields });
  }

  /** The records with some words or in an area: the nearest first, or else the best matches. */
  async search(search: Search, options?: Cancellable): Promise<Found[]> {
    return decodeFound(await this.#call<Found[]>("search", encodeSearch(search), options));
  }

  /** Yields the result of `search` at once, and then whenever it differs. */
  watchSearch(search: Search, options?: Cancellable): AsyncGenerator<Found[], void> {
    return this.#follow("watchSearch", encodeSearch(search), decodeFound, options);
  }

  /** Needs that cover a circle, in a table whose places are geohashes of at least so many characters. */
  needsAround({ region, type }: Table, circle: GeoCircle, characters = 8): Promise<Need[]> {
    return this.#call("needsAround", { region, type, circle, characters });
  }

  /** Uploads the user's edits, brings every need up to date, and then transfers files. It rides out dropped links and failed servers. */
  sync(options?: Cancellable): Promise<void> {
    return this.#call("sync", undefined, options);
  }

  /** `sync` without the files. */
  syncRecords(options?: Cancellable): Promise<void> {
    return this.#call("syncRecords", undefined, options);
  }

  /** `sync` for a background task. It sends the edits first, stops at the limit, and tells whether it has finished. */
  syncFor(limitMs: number, options?: Cancellable): Promise<boolean> {
    return this.#call("syncFor", Math.round(limitMs), options);
  }

  /** `sync`, which calls `ready` as soon as these needs are up to date. The rest downloads meanwhile. */
  async syncFirst(needs: readonly Need[], ready: () => unknown, options?: Cancellable): Promise<void> {
    const { handle } = await invoke(this.#handle, "syncFirst", needs, options);
    try {
      await Promise.all([invoke(handle, "next", undefined, options), (async () => ready())()]);
    } finally {
      release(handle);
    }
  }

  /** Syncs and stays connected, until it is aborted, the tablet is closed, or the server refuses the device. */
  live(options?: Cancellable): Promise<void> {
    return this.#call<void>("live", undefined, options).catch(ignoreClosed);
  }

  /** Tells a waiting sync that the network is back. */
  linkUp(): Promise<void> {
    return this.#call("linkUp");
  }

  /** Replaces the proxy, for new connections. An empty text is the default. */
  setProxy(proxy: string): Promise<void> {
    return this.#call("setProxy", proxy);
  }

  /** While the link is metered, large files travel only for `fetch`. */
  setMetered(metered: boolean): Promise<void> {
    return this.#call("setMetered", metered);
  }

  async status(): Promise<Status> {
    return { ...decodeStatus(await this.#call("status")), persistent: await platform.persisted() };
  }

  /** Yields what syncing is doing, at once and then at each step. A slow reader gets the latest. */
  progress(options?: Cancellable): AsyncGenerator<Progress, void> {
    return this.#follow("progress", undefined, decodeProgress, options);
  }

  /** Copies a file to the device, durably, and returns the value that refers to it. The name's extension gives the media type. */
  addFile(name: string, content: Content, options?: Cancellable): Promise<Attachment> {
    return writeFile(this.#handle, { name }, content, this.#streaming, options);
  }

  /** `addFile`, and a patch that sets one field to the file. Later calls wait for it, but not for a stream that is slow to give its bytes. */
  attach(ref: Ref, field: string, name: string, content: Content, options?: Cancellable): Promise<Attachment> {
    return writeFile(this.#handle, { name, ref: encodeRef(ref), field, inTurn: true }, content, this.#streaming, options);
  }

  /** Opens a file that a record names, and first downloads what the device lacks of it. */
  async fetch(ref: Ref, file: Attachment, options?: Cancellable): Promise<FileReader> {
    const { handle, value } = await invoke<number>(this.#handle, "fetch", { ref: encodeRef(ref), file }, options);
    return new FileReader(handle, value);
  }

  /** Opens a file that is on the device, or fails with "file_not_held". */
  async openFile(file: Attachment): Promise<FileReader> {
    const { handle, value } = await invoke<number>(this.#handle, "openFile", file);
    return new FileReader(handle, value);
  }

  /** Deletes a file from the device, even if it has not been uploaded. */
  removeFile(file: Attachment): Promise<void> {
    return this.#call("removeFile", file);
  }

  async fileStatus(file: Attachment): Promise<FileStatus> {
    return decodeError(await this.#call<FileStatus>("fileStatus", file));
  }

  /** The files that the cluster has not acknowledged, oldest first. */
  async unsentFiles(): Promise<FileStatus[]> {
    return (await this.#call<FileStatus[]>("unsentFiles")).map(decodeError);
  }

  /** Yields a file's status when its state changes and as its bytes travel. A slow reader gets the latest of each file. */
  fileProgress(options?: Cancellable): AsyncGenerator<FileStatus, void> {
    return this.#follow("fileProgress", undefined, decodeError<FileStatus>, options);
  }

  /** Replaces the needs whose files each sync downloads, most wanted first. */
  setPrefetch(policies: readonly Prefetch[]): Promise<void> {
    return this.#call("setPrefetch", policies);
  }

  prefetches(): Promise<Prefetch[]> {
    return this.#call("prefetches");
  }

  async #call<T>(method: string, request?: unknown, options?: Cancellable): Promise<T> {
    return (await invoke<T>(this.#handle, method, request, options)).value ?? (undefined as T);
  }

  /** A blocked thread cannot feed a stream, so it does not wait for one. */
  #callSync<T>(method: string, request: unknown): Reply<T> {
    for (const writer of this.#streaming) void invoke(writer, "stepAside").catch(ignoreClosed);
    return invokeSync<T>(this.#handle, method, request);
  }

  async #all<T>(method: string, query: unknown, decode: (item: T) => T, options?: Cancellable): Promise<T[]> {
    const pages: T[][] = [];
    try {
      for await (const page of this.#pages<T>(method, query, options)) pages.push(page.map(decode));
    } catch (error) {
      if (error instanceof GrouplogError && error.code === "interrupted") return this.#all(method, query, decode, options);
      throw error;
    }
    return ([] as T[]).concat(...pages);
  }

  #allSync<T>(method: string, query: unknown): T[] {
    const { handle, value } = this.#callSync<T[]>(method, query);
    if (handle === 0) return value;
    try {
      for (let page = invokeSync<T[]>(handle, "next"); !page.ended; page = invokeSync(handle, "next")) {
        for (const row of page.value) value.push(row);
      }
      return value;
    } finally {
      release(handle);
    }
  }

  async *#each<T>(method: string, query: unknown, decode: (item: T) => T, options?: Cancellable): AsyncGenerator<T, void> {
    for await (const page of this.#pages<T>(method, query, options)) yield* page.map(decode);
  }

  async *#pages<T>(method: string, query: unknown, options?: Cancellable): AsyncGenerator<T[], void> {
    const { handle, value } = await invoke<T[]>(this.#handle, method, query, options);
    if (handle === 0) return yield value;
    try {
      yield value;
      yield* itemsOf<T[]>(handle, options);
    } finally {
      release(handle);
    }
  }

  async *#follow<T>(
    method: string,
    request: unknown,
    decode: (item: T) => T,
    options?: Parameters<typeof invoke>[3],
  ): AsyncGenerator<T, void> {
    const { handle } = await invoke(this.#handle, method, request, options);
    try {
      for await (const item of itemsOf<T>(handle, options)) yield decode(item);
    } catch (error) {
      ignoreClosed(error);
    } finally {
      release(handle);
    }
  }

  async #serveTokens(refresh: () => string | Promise<string>): Promise<void> {
    const answer = async (request: number) => {
      try {
        await this.#call("answerToken", { request, token: await refresh() });
      } catch (error) {
        await this.#call("answerToken", { request, error: new TextDecoder().decode(platform.fromText(String(error))) });
      }
    };
    for await (const request of this.#follow("tokenRequests", undefined, Number, { background: true })) answer(request).catch(ignoreClosed);
  }
}

function ignoreClosed(error: unknown): void {
  if (!(error instanceof GrouplogError && error.code === "closed")) throw error;
}
