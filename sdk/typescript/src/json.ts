/** A number that neither `number` nor `bigint` can hold exactly. Pass its text to a decimal library to compute with it. */
export class Decimal {
  readonly text: string;

  constructor(text: string) {
    if (!/^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/.test(text)) {
      throw new TypeError(`${JSON.stringify(text)} is not a decimal number`);
    }
    this.text = text;
  }

  toString(): string {
    return this.text;
  }

  /** Text, since `JSON.stringify` cannot write a number exactly. `stringify` from this package can. */
  toJSON(): string {
    return this.text;
  }
}

/** A JSON value. A number is a `number` if that prints the same value, and otherwise a `bigint` or a `Decimal`. */
export type Json = null | boolean | string | number | bigint | Decimal | readonly Json[] | { readonly [name: string]: Json | undefined };

/** The significant digits and the exponent: the same for all spellings of one magnitude. */
function magnitude(text: string): string {
  const [, whole = "", fraction = "", exponent = "0"] = /(\d+)(?:\.(\d+))?(?:e(.*))?/i.exec(text) ?? [];
  const digits = whole + fraction;
  let end = digits.length;
  while (digits[end - 1] === "0") end--;
  return end === 0 ? "0" : `${digits.slice(0, end).replace(/^0+/, "")}e${Number(exponent) + whole.length - end}`;
}

function exactNumber(text: string): number | bigint | Decimal {
  const nearest = Number(text);
  if (/^-?\d+$/.test(text)) return Number.isSafeInteger(nearest) ? nearest : BigInt(text);
  return String(nearest) === text || (magnitude(String(nearest)) === magnitude(text) && Number.isFinite(nearest))
    ? nearest
    : new Decimal(text);
}

// A double keeps any 15 digits, so most documents need nothing but JSON.parse.
const mayRound = /(?:^|[:,[])\s*-?\d(?:[\d.]{15}|[\d.]*[eE])/;
const stringOrLongNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d(?:[\d.]{15,}(?:[eE][+-]?\d+)?|[\d.]*[eE][+-]?\d+)/g;
const marker = `${crypto.getRandomValues(new Uint32Array(4)).join("-")}:`; // no stored text can start with it

/** `JSON.parse` that rounds no number. */
export function parse(text: string): Json {
  if (!mayRound.test(text)) return JSON.parse(text);
  const exact: Json[] = [];
  const marked = text.replace(stringOrLongNumber, (token) => {
    const value = token[0] === '"' ? 0 : exactNumber(token);
    return typeof value === "number" ? token : `"${marker}${exact.push(value) - 1}"`;
  });
  if (exact.length === 0) return JSON.parse(text);
  return JSON.parse(marked, (_, value) =>
    typeof value === "string" && value.startsWith(marker) ? exact[Number(value.slice(marker.length))] : value,
  );
}

/** `JSON.stringify` that writes a `bigint` and a `Decimal` as numbers, and refuses what JSON would change, such as NaN or a Map. */
export function stringify(value: unknown): string {
  return write(value, 0);
}

const deepest = 1100; // the protocol's limit, and room for a request around it

function write(value: unknown, depth: number): string {
  if (value === null || typeof value === "boolean" || typeof value === "string" || Number.isFinite(value)) return JSON.stringify(value);
  if (typeof value === "bigint" || value instanceof Decimal) return value.toString();
  if (typeof value !== "object") throw new TypeError(`${typeof value === "function" ? "a function" : String(value)} is not a JSON value`);
  if (depth > deepest) throw new TypeError("a value contains itself, or is nested too deeply");
  if (ArrayBuffer.isView(value)) throw new TypeError("bytes must be a Uint8Array, and a whole field");
  if (Array.isArray(value)) return `[${Array.from(value, (item) => write(item, depth + 1)).join(",")}]`;
  if (value instanceof Date) return JSON.stringify(value.toISOString());
  if ("toJSON" in value && typeof value.toJSON === "function") return write(value.toJSON(), depth + 1);
  const members = membersOf(value).filter(([, member]) => member !== undefined);
  return `{${members.map(([name, member]) => `${JSON.stringify(name)}:${write(member, depth + 1)}`).join(",")}}`;
}

/** `Object.entries`, but for objects such as a Map or a Promise, whose content it would leave out. */
export function membersOf(value: object): [string, unknown][] {
  const tag = Object.prototype.toString.call(value);
  if (tag !== "[object Object]") throw new TypeError(`${tag} is not a plain object`);
  return Object.entries(value);
}
