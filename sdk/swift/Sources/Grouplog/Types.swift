import Foundation

/// The region that every device may read.
public let fleet = "_fleet"

/// A row by column name. The column `fields` holds an object of the record's fields.
public typealias Row = [String: Value]

public struct Table: Hashable, Sendable {
  public let region: String
  public let type: String
}

/// Names a record.
public struct Ref: Hashable, Sendable {
  public var region: String
  public var type: String
  public var id: String

  public init(region: String, type: String, id: String) {
    (self.region, self.type, self.id) = (region, type, id)
  }
}

/// A table, whole or limited to the places `under` a prefix, or `from` one `to` another.
public struct Need: Hashable, Sendable {
  public var region: String
  public var type: String
  public var under: String?
  public var from: String?
  public var to: String?

  public init(region: String, type: String, under: String? = nil, from: String? = nil, to: String? = nil) {
    (self.region, self.type, self.under, self.from, self.to) = (region, type, under, from, to)
  }
}

/// A record as the app sees it, with pending edits applied.
public struct LocalRecord: Hashable, Identifiable, Sendable {
  public enum State: String, Sendable { case synced, pending, saved, problem }

  public let ref: Ref
  public let place: String
  public let state: State
  public let fields: Fields
  /// What the record was at this read, without its values. Keep it with a draft, for `Edit.from(version:)`.
  public let version: String

  public var id: Ref { ref }
}

/// An edit that needs the app's attention. It stays in the store until it is resolved.
public struct Problem: Hashable, Identifiable, Sendable {
  public enum Kind: String, Sendable { case conflict, rejected, parked }

  public let id: Int64
  public let kind: Kind
  public let code: String
  public let message: String
  public let time: Date
  /// The same for the edits of one call to one region.
  public let call: Int64
  public let author: String
  public let edit: Edit
  /// Of a conflict: the values that lost, whoever's they were.
  public let lost: Fields
  public let lostPlace: String?
  public let movedTo: String?
}

/// The edits of one `apply` to one region, while they are not saved.
public struct Call: Hashable, Identifiable, Sendable {
  public let id: Int64
  public let author: String
  public let time: Date?
  /// The server may have it, so it cannot be withdrawn.
  public let sent: Bool
  public let edits: [Edit]
}

/// The running sync, or the last one. Amounts are in bytes.
public struct SyncProgress: Hashable, Sendable {
  public enum Activity: String, Sendable {
    case idle, connecting, uploading, downloading
    case waitingForServer = "waiting_for_server"
    case waitingForLink = "waiting_for_link"
    case waitingForToken = "waiting_for_token"
    case backingOff = "backing_off"
    case upToDate = "up_to_date"
  }

  public let activity: Activity
  public let server: String?
  public let retryAt: Date?
  /// The latest failure, until a sync completes.
  public let error: GrouplogError?
  public let uploaded: Int64
  public let uploadTotal: Int64
  public let downloaded: Int64
  /// An estimate, which grows as each table begins.
  public let downloadTotal: Int64
  public let requests: Int64
  public let snapshots: Int64
  public let repairs: Int64
}

public struct NeedStatus: Hashable, Sendable {
  public let need: Need
  public let ready: Bool
  /// Bytes of the latest download of its region and type.
  public let downloaded: Int64
  public let downloadTotal: Int64
  /// Why the last sync went without it.
  public let error: GrouplogError?
}

public struct Status: Hashable, Sendable {
  public let progress: SyncProgress
  public let user: String
  /// How many edits are not saved yet.
  public let unsaved: Int64
  /// Those of them that wait for another user's token, by user.
  public let waiting: [String: Int64]
  public let unsentFiles: Int64
  public let problems: Int64
  public let lastSync: Date?
  public let needs: [NeedStatus]
}

/// Refers to a file. `Value(attachment)` can stand in a field, a list or an object.
public struct Attachment: Hashable, Sendable {
  /// The SHA-256 of its bytes.
  public var hash: String
  public var size: Int64
  public var name: String?
  public var mediaType: String?
}

public struct FileStatus: Hashable, Sendable {
  public enum State: String, Sendable {
    case absent, downloading, cached, queued, uploading
    case waitingForWiFi = "waiting_for_wifi"
  }

  public let hash: String
  public let state: State
  public let size: Int64
  public let transferred: Int64
  /// Why its last transfer failed.
  public let error: GrouplogError?
}

/// Has syncs download the files of a need's records, but for those over `maxBytes`.
public struct Prefetch: Hashable, Sendable {
  public var need: Need
  public var maxBytes: Int64?

  public init(_ need: Need, maxBytes: Int64? = nil) {
    (self.need, self.maxBytes) = (need, maxBytes)
  }
}

/// How to reach a cluster. A tablet that only works offline needs none of it.
public struct Config: Sendable {
  /// A connection profile's file. `servers`, `ca` and `token` replace its own.
  public var profile: URL?
  /// host:port of one or more nodes; the others are learned.
  public var servers: [String]
  /// PEM certificates to trust in place of the system's.
  public var ca: String?
  public var token: String?
  /// Gets a token when there is none, or the server says that it has expired. If it throws, the sync fails with "no_token".
  public var refreshToken: (@Sendable () async throws -> String)?
  /// Who is signed in, if there is no token to say so.
  public var user: String?
  /// Goes with each edit of a type that PostgreSQL owns, as it is when the edit is queued.
  public var appVersion: String?
  /// An HTTP proxy, such as "http://proxy.example.com:3128".
  public var proxy: String?
  /// 32 random bytes that encrypt the store.
  public var key: Data?
  /// A sync gives up after this long without progress. By default it never does.
  public var patience: TimeInterval?
  /// How long saved edits are kept for a cluster that is restored from backup: 14 days by default.
  public var retain: TimeInterval?
  /// How soon `live` has left a server that went silent: 10 s by default.
  public var liveSilence: TimeInterval?
  /// Bounds the attachments on the device: 2 GiB by default.
  public var cacheBytes: Int64?
  /// The largest file that is uploaded or prefetched on a metered link: 1 MiB by default.
  public var meteredBytes: Int64?

  public init(
    profile: URL? = nil, servers: [String] = [], ca: String? = nil, token: String? = nil, key: Data? = nil,
    refreshToken: (@Sendable () async throws -> String)? = nil
  ) {
    (self.profile, self.servers, self.ca, self.token, self.key) = (profile, servers, ca, token, key)
    self.refreshToken = refreshToken
  }
}
