import type { Json } from "./json.js";
import type { GrouplogError } from "./native.js";

/** Removes a field in a patch, and requires that there is none in a condition. */
export const absent: unique symbol = Symbol("absent");

/** A record's values by name. A `Uint8Array` is stored as raw bytes. */
export type Fields = { readonly [name: string]: Json | Uint8Array };

/** Fields, some of which may be `absent`. */
export type Changes = { readonly [name: string]: Json | Uint8Array | typeof absent };

export interface Table {
  readonly region: string;
  readonly type: string;
}

/** Names a record. A record can be passed wherever one is wanted. */
export interface Ref extends Table {
  readonly id: string;
}

/** A table, whole or limited to the places `under` a prefix, or `from` one `to` another. */
export interface Need extends Table {
  readonly under?: string;
  readonly from?: string;
  readonly to?: string;
}

/** A record as the app sees it, with pending edits applied. */
export interface LocalRecord extends Ref {
  readonly place: string;
  readonly state: "synced" | "pending" | "saved" | "problem";
  readonly fields: Fields;
  /** What the record was at this read, without its values. Every read gives it. Keep it with a draft, for an edit's `from`. */
  readonly version?: string;
}

export type SqlValue = null | boolean | string | number | bigint | Uint8Array;

/** A row by column name. The column `fields` holds `Fields`. */
export type Row = { readonly [column: string]: Exclude<SqlValue, boolean> | Fields };

/** An area in WGS 84 degrees, with its edges. It crosses the 180th meridian if `west` is greater than `east`. */
export interface GeoBox {
  readonly south: number;
  readonly west: number;
  readonly north: number;
  readonly east: number;
}

/** A point in WGS 84 degrees, and a radius in metres. */
export interface GeoCircle {
  readonly latitude: number;
  readonly longitude: number;
  readonly radius: number;
}

/** The records that meet all the conditions that are given. With no word and no area there are none. */
export interface Search extends Partial<Table> {
  /** What a user has typed. Each word must start a word of the record. Words in double quotes must be whole, and follow each other. */
  readonly text?: string;
  readonly box?: GeoBox;
  readonly near?: GeoCircle;
  /** SQL over the columns of `records`. */
  readonly where?: string;
  readonly args?: readonly SqlValue[];
  readonly limit?: number;
}

/** A record that a search has found, and its metres from the centre of the search's circle. */
export interface Found {
  readonly record: LocalRecord;
  readonly distance: number;
}

export interface EditOptions {
  /**
   * The record that the edit was made from, or its version. `null`, or the `undefined` of a `get`, says that there was none.
   * The edit then merges with all that has been downloaded since. Without it, a download can cause needless conflicts.
   */
  readonly from?: Pick<LocalRecord, "version"> | string | null | undefined;
  /** Also sets the record's place. */
  readonly place?: string;
  /** Applies the edit only while the record holds these values. */
  readonly require?: Changes;
  /** Applies it only if there is no such record. */
  readonly ifNew?: boolean;
  /** Makes a put or a delete apply whatever others have done to the record. */
  readonly overwrite?: boolean;
}

/** One change to one record. Build it with `put`, `patch`, `add`, `append`, `remove` or `move`. */
export interface Edit extends Ref, EditOptions {
  /** Empty if the store has lost the edit's content, as a problem's may have. Such an edit cannot be applied. */
  readonly op: "put" | "patch" | "add" | "append" | "delete" | "move" | "";
  readonly fields?: Changes;
  /** A move's target region. */
  readonly to?: string;
}

/** An edit that needs the app's attention. It stays in the store until it is resolved. */
export interface Problem {
  readonly id: number;
  readonly kind: "conflict" | "rejected" | "parked";
  readonly code: string;
  readonly message: string;
  readonly time: Date;
  /** The same for the edits of one call to one region. */
  readonly call: number;
  readonly author: string;
  readonly edit: Edit;
  /** Of a conflict: the values that lost, whoever's they were. */
  readonly lost: Changes;
  readonly lostPlace?: string;
  readonly movedTo?: string;
}

/** The edits of one `apply` to one region, while they are not saved. */
export interface Call {
  readonly id: number;
  readonly author: string;
  readonly time?: Date;
  /** The server may have it, so it cannot be withdrawn. */
  readonly sent: boolean;
  readonly edits: readonly Edit[];
}

/** The running sync, or the last one. Amounts are in bytes. */
export interface Progress {
  readonly activity:
    | "idle"
    | "connecting"
    | "uploading"
    | "downloading"
    | "waiting_for_server"
    | "waiting_for_link"
    | "waiting_for_token"
    | "backing_off"
    | "up_to_date";
  readonly server?: string;
  readonly retryAt?: Date;
  /** The latest failure, until a sync completes. */
  readonly error?: GrouplogError;
  readonly uploaded: number;
  readonly uploadTotal: number;
  readonly downloaded: number;
  /** An estimate, which grows as each table begins. */
  readonly downloadTotal: number;
  readonly requests: number;
  readonly snapshots: number;
  readonly repairs: number;
}

export interface Status {
  readonly progress: Progress;
  readonly user: string;
  /** How many edits are not saved yet. */
  readonly unsaved: number;
  /** Those of them that wait for another user's token, by user. */
  readonly waiting: { readonly [user: string]: number };
  readonly unsentFiles: number;
  readonly problems: number;
  readonly lastSync?: Date;
  /** False while a browser may delete the store, with its unsent edits, when the device runs short of space. */
  readonly persistent: boolean;
  readonly needs: readonly {
    readonly need: Need;
    readonly ready: boolean;
    /** Bytes of the latest download of its region and type. */
    readonly downloaded: number;
    readonly downloadTotal: number;
    readonly error?: GrouplogError;
  }[];
}

/** Refers to a file. It is an ordinary JSON value: put it in a field, append it to a list, or nest it in an object. */
export type Attachment = {
  /** The SHA-256 of its bytes. */
  readonly $file: string;
  readonly size: number;
  readonly name?: string;
  readonly media_type?: string;
};

export interface FileStatus {
  readonly hash: string;
  readonly state: "absent" | "downloading" | "cached" | "queued" | "waiting_for_wifi" | "uploading";
  readonly size: number;
  readonly transferred: number;
  /** Why its last transfer failed. */
  readonly error?: GrouplogError;
}

/** Has syncs download the files of a need's records. */
export interface Prefetch {
  readonly need: Need;
  /** Leaves out larger files. */
  readonly maxBytes?: number;
}

/** How to reach a cluster. A tablet that only works offline needs none of it. */
export interface Config {
  /** A connection profile's file. `servers`, `ca` and `token` replace its own. */
  readonly profile?: string;
  /** host:port of one or more nodes; the others are learned. */
  readonly servers?: readonly string[];
  /** PEM certificates to trust in place of the system's. */
  readonly ca?: string;
  /** An HTTP proxy, such as "http://proxy.example.com:3128". A browser chooses its own. */
  readonly proxy?: string;
  readonly token?: string;
  /** Gets a token when there is none, or the server says that it has expired. If it throws, the sync fails with "no_token". */
  readonly refreshToken?: () => string | Promise<string>;
  /** Who is signed in, if there is no token to say so. */
  readonly user?: string;
  /** Goes with each edit of a type that PostgreSQL owns, as it is when the edit is queued. */
  readonly appVersion?: string;
  /** 32 random bytes that encrypt the store. */
  readonly key?: Uint8Array;
  /** A sync gives up after this long without progress. By default it never does. */
  readonly patienceMs?: number;
  /** How long saved edits are kept for a cluster that is restored from backup: 14 days by default. */
  readonly retainMs?: number;
  /** How soon `live` has left a server that went silent: 10 s by default. */
  readonly liveSilenceMs?: number;
  /** Bounds the attachments on the device: 2 GiB by default. */
  readonly cacheBytes?: number;
  /** The largest file that is uploaded or prefetched on a metered link: 1 MiB by default. */
  readonly meteredBytes?: number;
}
