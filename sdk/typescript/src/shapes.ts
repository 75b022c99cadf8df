// Converts between the package's types and the JSON of docs/c.md, where the two differ.

import { platform } from "#platform";
import { Decimal, type Json, membersOf } from "./json.js";
import { GrouplogError } from "./native.js";
import {
  absent,
  type Call,
  type Changes,
  type Edit,
  type Fields,
  type Found,
  type LocalRecord,
  type Problem,
  type Progress,
  type Ref,
  type Row,
  type Search,
  type SqlValue,
  type Status,
} from "./types.js";

interface Kinds {
  json: { [name: string]: Json };
  bytes?: { [name: string]: string };
  absent?: string[];
}

export const base64 = platform.toBase64;

export function encodeFields(fields: Changes): Kinds {
  const kinds: Kinds = { json: Object.create(null) };
  for (const [name, value] of membersOf(fields)) {
    if (value === undefined) throw new TypeError(`the field ${name} is undefined: use absent or null`);
    if (value === absent) kinds.absent = [...(kinds.absent ?? []), name];
    else if (value instanceof Uint8Array) kinds.bytes = { ...kinds.bytes, [name]: base64(value) };
    else kinds.json[name] = value as Json;
  }
  return kinds;
}

function decodeFields(encoded: unknown): Changes {
  const kinds = encoded as Kinds;
  if (!kinds.bytes && !kinds.absent) return kinds.json;
  return Object.fromEntries([
    ...Object.entries(kinds.json),
    ...Object.entries(kinds.bytes ?? {}).map(([name, text]) => [name, platform.fromBase64(text)]),
    ...(kinds.absent ?? []).map((name) => [name, absent]),
  ]);
}

export function encodeRef({ region, type, id }: Ref): Ref {
  return { region, type, id };
}

export function encodeEdit(edit: Edit): unknown {
  // An undefined condition is what a failed look-up leaves. As an empty one, it is refused.
  return {
    ...edit,
    fields: edit.fields && encodeFields(edit.fields),
    require: "require" in edit ? encodeFields(edit.require ?? {}) : undefined,
    from: "from" in edit ? encodeVersion(edit.from) : undefined,
  };
}

function encodeVersion(from: Edit["from"]): string {
  return typeof from === "string" ? from : (from?.version ?? "none");
}

function decodeEdit(edit: Edit): Edit {
  return {
    ...edit,
    ...(edit.fields && { fields: decodeFields(edit.fields) }),
    ...(edit.require && { require: decodeFields(edit.require) }),
  };
}

export function encodeQuery(sql: string, args: readonly SqlValue[]): unknown {
  return { sql, args: args.map(encodeArgument) };
}

function encodeArgument(value: SqlValue): unknown {
  if (value instanceof Uint8Array) return { bytes: base64(value) };
  // JSON would write it as an integer, and one of that size is bound as text.
  return typeof value === "number" && Number.isFinite(value) && Math.abs(value) >= 2 ** 63 ? new Decimal(value.toExponential()) : value;
}

export function decodeRecord(record: LocalRecord): LocalRecord {
  (record as { fields: Changes }).fields = decodeFields(record.fields);
  return record;
}

export function encodeSearch({ where = "", args = [], ...search }: Search): unknown {
  return { ...search, where: encodeQuery(where, args) };
}

export function decodeFound(found: Found[]): Found[] {
  return found.map(({ record, distance }) => ({ record: decodeRecord(record), distance }));
}

export function decodeRow(row: Row): Row {
  const cells = row as { [column: string]: unknown };
  for (const [column, cell] of Object.entries(cells)) {
    if (cell instanceof Decimal)
      cells[column] = Number(cell.text); // SQL's infinity
    else if (typeof cell !== "object" || cell === null) continue;
    else if ("json" in cell) cells[column] = decodeFields(cell) as Fields;
    else cells[column] = platform.fromBase64((cell as { bytes: string }).bytes);
  }
  return row;
}

export function decodeError<T extends { error?: GrouplogError }>(status: T): T {
  return status.error ? { ...status, error: new GrouplogError(status.error.code, status.error.message) } : status;
}

export function decodeProblem(problem: Problem): Problem {
  return { ...problem, time: new Date(problem.time), edit: decodeEdit(problem.edit), lost: decodeFields(problem.lost) };
}

export function decodeCall(call: Call): Call {
  return { ...call, ...(call.time && { time: new Date(call.time) }), edits: call.edits.map(decodeEdit) };
}

export function decodeProgress(progress: Progress): Progress {
  return { ...decodeError(progress), ...(progress.retryAt && { retryAt: new Date(progress.retryAt) }) };
}

export function decodeStatus(status: Status): Status {
  const lastSync = status.lastSync && { lastSync: new Date(status.lastSync) };
  return { ...status, ...lastSync, progress: decodeProgress(status.progress), needs: status.needs.map(decodeError) };
}
