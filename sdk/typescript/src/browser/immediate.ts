// `userOf` and `filesIn` return at once, so a page cannot ask its worker. The package's tests compare these with the library's own.
import type { Attachment } from "../types.js";

export function userOf(token: string): string {
  try {
    const [, claims = "", ...signature] = token.trim().split(".");
    const bytes = Uint8Array.from(atob(claims.replaceAll("-", "+").replaceAll("_", "/")), (letter) => letter.charCodeAt(0));
    const { sub, uid } = JSON.parse(new TextDecoder().decode(bytes));
    if (signature.length !== 1) return "";
    return text(uid) >= " " && (uid.startsWith("00u") || text(sub).includes("@")) ? uid : text(sub);
  } catch {
    return "";
  }
}

const largestFile = 1 << 30;

export function filesIn(value: unknown): Attachment[] {
  if (typeof value !== "object" || value === null) return [];
  if (Array.isArray(value)) return value.flatMap(filesIn);
  const members = value as { [name: string]: unknown };
  const nested = filesIn(
    Object.keys(members)
      .sort()
      .map((name) => members[name]),
  );
  const [$file, name, media_type] = [text(members.$file), text(members.name), text(members.media_type)];
  if (!/^[0-9a-f]{64}$/.test($file)) return nested;
  const size = typeof members.size === "number" ? Math.trunc(Math.min(Math.max(members.size, 0), largestFile)) : 0;
  return [{ $file, size, ...(name && { name }), ...(media_type && { media_type }) }, ...nested];
}

function text(value: unknown): string {
  return typeof value === "string" ? value : "";
}
