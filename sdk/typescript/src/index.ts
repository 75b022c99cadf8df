/// <reference lib="esnext.disposable" preserve="true" />
export * from "./edits.js";
export { type Content, FileReader, filesIn } from "./files.js";
export { Decimal, type Json, parse, stringify } from "./json.js";
export { type Cancellable, GrouplogError } from "./native.js";
export type { Bytes } from "./platform.js";
export { Tablet, userOf } from "./tablet.js";
export * from "./types.js";

/** The region that every device may read. */
export const fleet = "_fleet";
