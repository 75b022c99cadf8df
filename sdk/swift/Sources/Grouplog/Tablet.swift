import Foundation

/// One device's store, and its connection to the cluster. Cancelling a task ends its sync, query or transfer.
/// The writes that one actor begins take effect in that order, which is what their `isolation` parameter is for. Leave it out.
public final class Tablet: Sendable {
  private let handle: Handle

  /// Opens the store in this file, or creates it. It does not use the network.
  public init(_ file: URL, config: Config = Config()) async throws {
    handle = try await Handle.library.call("open", config.wire(path: file.path)).handle!
    guard let refresh = config.refreshToken else { return }
    let requests = try await handle.call("tokenRequests").handle!
    // It ends when the tablet is closed, which it must not put off by holding it.
    Task { [weak handle] in
      try await withThrowingTaskGroup(of: Void.self) { answers in
        defer { answers.cancelAll() }
        while let request = try await requests.callUnlessClosed("next")?.value() {
          answers.addTask { [weak handle] in
            var answer = ["request": request]
            do { answer["token"] = .string(try await refresh()) } catch { answer["error"] = .string("\(error)") }
            try await handle?.call("answerToken", .object(answer))
          }
        }
      }
    }
  }

  /// Ends any sync and every watch, and releases the store. Otherwise that happens soon after the last use of the tablet.
  public func close() async throws {
    // A task of its own, so that it works in one that has been cancelled.
    _ = try await Task { [handle] in try await handle.callUnlessClosed("close") }.value
  }

  /// Closes the store's files and lets go of their locks, as iOS requires of an app that enters the background.
  /// It blocks, so that it is done when the app's handler returns. Until `resume`, syncs and watches pause, and other calls fail.
  public func suspend() throws { try handle.callBlocking("suspend") }

  public func resume(isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("resume", .null, isolation)
  }

  /// The lasting id of the user that a token names.
  public static func user(of token: String) throws -> String { try Handle.library.callBlocking("userOf", .string(token)).value().string! }

  /// Replaces the token. Later edits belong to its user.
  public func setToken(_ token: String, isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("setToken", .string(token), isolation)
  }

  /// Says who has signed in, when there is no token for them yet. Later edits are theirs.
  public func setUser(_ user: String, isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("setUser", .string(user), isolation)
  }

  /// Replaces what the device wants, in the order of download. The store remembers it.
  public func setNeeds(_ needs: [Need], isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("setNeeds", .list(needs.map(\.wire)), isolation)
  }

  public func needs() async throws -> [Need] { try await ask("needs").list!.map(Need.init) }

  /// Whether the device holds all of a need, as of some sync.
  public func isReady(_ need: Need) async throws -> Bool { try await ask("ready", need.wire).bool! }

  /// Queues edits durably, and shows their effect at once. Those to one region all apply on the server, or none does.
  public func apply(_ edits: [Edit], isolation: isolated (any Actor)? = #isolation) async throws {
    let request = Value.list(edits.map(\.wire))
    if isolation == nil { try await handle.callHere("apply", request) } else { try await handle.write("apply", request, isolation) }
  }

  public func apply(_ edits: Edit..., isolation: isolated (any Actor)? = #isolation) async throws {
    try await apply(edits, isolation: isolation)
  }

  /// The calls that are not saved yet, oldest first.
  public func unsaved() async throws -> [Call] { try await ask("unsaved").list!.map(Call.init) }

  /// Takes back a call that has not been sent.
  public func withdraw(_ call: Call.ID, isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("withdraw", .int(call), isolation)
  }

  /// The unresolved problems, oldest first.
  public func problems() async throws -> [Problem] { try await ask("problems").list!.map(Problem.init) }

  /// Dismisses problems, and in the same transaction applies any edits that put them right.
  public func resolve(_ ids: [Problem.ID], with edits: [Edit] = [], isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("resolve", ["ids": .list(ids.map(Value.int)), "edits": .list(edits.map(\.wire))], isolation)
  }

  public func get(_ ref: Ref) async throws -> LocalRecord? {
    try await handle.callHere("get", ref.wire).read { $0.isAtNull() ? nil : try $0.record() }
  }

  /// A table's records, by place and then id.
  public func list(region: String, type: String) async throws -> [LocalRecord] {
    try await select("region = ? AND type = ? ORDER BY key", [.string(region), .string(type)])
  }

  /// The records that match an SQL condition, which may end in ORDER BY or LIMIT.
  public func select(_ condition: String, _ args: [Value] = []) async throws -> [LocalRecord] {
    try await selectEach(condition, args).all()
  }

  /// `select` for a large result: it holds one page at a time, all as of one moment.
  public func selectEach(_ condition: String, _ args: [Value] = []) -> Results<LocalRecord> {
    Results(kind: .pages, tablet: handle, method: "select", request: .query(condition, args)) { try $0.records() }
  }

  /// Runs read-only SQL over the view `records`.
  public func query(_ sql: String, _ args: [Value] = []) async throws -> [Row] { try await queryEach(sql, args).all() }

  /// `query` for a large result.
  public func queryEach(_ sql: String, _ args: [Value] = []) -> Results<Row> {
    Results(kind: .pages, tablet: handle, method: "query", request: .query(sql, args)) { try $0.rows() }
  }

  /// The result of `select` at once, and then whenever it differs.
  public func watchSelect(_ condition: String, _ args: [Value] = []) -> Results<[LocalRecord]> {
    follow("watchSelect", .query(condition, args)) { try $0.records() }
  }

  /// The result of `query` at once, and then whenever it differs.
  public func watchQuery(_ sql: String, _ args: [Value] = []) -> Results<[Row]> {
    follow("watchQuery", .query(sql, args)) { try $0.rows() }
  }

  /// The tables whose records, states or problems have changed since the last item.
  public var changes: Results<[Table]> { follow("changes") { try $0.list { Table(wire: try $0.value()) } } }

  /// Speeds up queries that compare or sort by `field(fields, 'name')`. The index stays in the store, and edits go on while it is built.
  public func index(_ fields: String..., isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("index", .list(fields.map(Value.string)), isolation)
  }

  public func dropIndex(_ fields: String..., isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("dropIndex", .list(fields.map(Value.string)), isolation)
  }

  /// Says in which fields of a type a search looks for words. Other fields replace the index, and none drop it.
  public func indexText(type: String, fields: [String], isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("indexText", ["type": .string(type), "fields": .list(fields.map(Value.string))], isolation)
  }

  /// The same for a type's location: a latitude's field and a longitude's, or one with a GeoJSON geometry.
  public func indexLocation(type: String, fields: [String], isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("indexLocation", ["type": .string(type), "fields": .list(fields.map(Value.string))], isolation)
  }

  /// The records with some words or in an area: the nearest first, or else the best matches.
  public func search(_ search: Search) async throws -> [Found] { try await handle.call("search", search.wire).read { try $0.found() } }

  /// The result of a search at once, and then whenever it differs.
  public func watchSearch(_ search: Search) -> Results<[Found]> { follow("watchSearch", search.wire) { try $0.found() } }

  /// Needs that cover a circle, in a table whose places are geohashes of at least so many characters.
  public func needs(region: String, type: String, around circle: GeoCircle, characters: Int = 8) async throws -> [Need] {
    let request: Value = ["region": .string(region), "type": .string(type), "circle": circle.wire, "characters": Value(characters)]
    return try await ask("needsAround", request).list!.map(Need.init)
  }

  /// Uploads the user's edits, brings every need up to date, and then transfers files. It rides out dropped links and failed servers.
  public func sync() async throws { try await handle.call("sync") }

  /// `sync` without the files.
  public func syncRecords() async throws { try await handle.call("syncRecords") }

  /// `sync` for a background task. It sends the edits first, stops at the limit, and tells whether it has finished.
  public func sync(for limit: TimeInterval) async throws -> Bool { try await handle.call("syncFor", .milliseconds(limit)).value().bool! }

  /// `sync`, which runs `ready` as soon as these needs are up to date. The rest downloads meanwhile.
  public func sync(first needs: [Need], ready: @Sendable () async throws -> Void) async throws {
    defer { withExtendedLifetime(self) {} }
    let rest = try await handle.call("syncFirst", .list(needs.map(\.wire))).handle!
    try await ready()
    try await rest.call("next")
  }

  /// Syncs and stays connected, until it is cancelled, the tablet is closed, or the server refuses the device.
  public func live() async throws { try await handle.callUnlessClosed("live") }

  /// Tells a waiting sync that the network is back.
  public func linkUp() async throws { try await handle.call("linkUp") }

  /// Replaces the proxy, for new connections. An empty text is the default.
  public func setProxy(_ proxy: String, isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("setProxy", .string(proxy), isolation)
  }

  /// While the link is metered, large files travel only for `fetch`.
  public func setMetered(_ metered: Bool, isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("setMetered", .bool(metered), isolation)
  }

  public func status() async throws -> Status { Status(wire: try await ask("status")) }

  /// What syncing is doing, at once and then at each step. A slow reader gets the latest.
  public var progress: Results<SyncProgress> { follow("progress") { SyncProgress(wire: try $0.value()) } }

  /// Copies a file to the device, durably, and returns the reference to it. The name's extension gives the media type.
  public func addFile(_ content: Content, name: String, isolation: isolated (any Actor)? = #isolation) async throws -> Attachment {
    try await content.write(to: handle, ["name": .string(name)], isolation)
  }

  /// `addFile`, and a patch that sets one field to the file.
  @discardableResult
  public func attach(
    _ content: Content, name: String, to ref: Ref, field: String, isolation: isolated (any Actor)? = #isolation
  ) async throws -> Attachment {
    try await content.write(to: handle, ["name": .string(name), "ref": ref.wire, "field": .string(field)], isolation)
  }

  /// Opens a file that a record names, and first downloads what the device lacks of it.
  public func fetch(_ file: Attachment, of ref: Ref) async throws -> AttachmentReader {
    try await AttachmentReader(handle.call("fetch", ["ref": ref.wire, "file": Value(file)]), of: handle)
  }

  /// Opens a file that is on the device, or fails with "file_not_held".
  public func openFile(_ file: Attachment) async throws -> AttachmentReader {
    try await AttachmentReader(handle.call("openFile", Value(file)), of: handle)
  }

  /// Deletes a file from the device, even if it has not been uploaded.
  public func removeFile(_ file: Attachment, isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("removeFile", Value(file), isolation)
  }

  public func fileStatus(_ file: Attachment) async throws -> FileStatus { FileStatus(wire: try await ask("fileStatus", Value(file))) }

  /// The files that the cluster has not acknowledged, oldest first.
  public func unsentFiles() async throws -> [FileStatus] { try await ask("unsentFiles").list!.map(FileStatus.init) }

  /// A file's status when its state changes and as its bytes travel. A slow reader gets the latest of each file.
  public var fileProgress: Results<FileStatus> { follow("fileProgress") { FileStatus(wire: try $0.value()) } }

  /// Replaces the needs whose files each sync downloads, most wanted first.
  public func setPrefetch(_ policies: [Prefetch], isolation: isolated (any Actor)? = #isolation) async throws {
    try await handle.write("setPrefetch", .list(policies.map(\.wire)), isolation)
  }

  public func prefetches() async throws -> [Prefetch] { try await ask("prefetches").list!.map(Prefetch.init) }

  private func ask(_ method: String, _ request: Value = .null) async throws -> Value { try await handle.call(method, request).value() }

  private func follow<T>(_ method: String, _ request: Value = .null, decode: @escaping @Sendable (inout JSONReader) throws -> T) -> Results<
    T
  > {
    Results(kind: .events, tablet: handle, method: method, request: request) { [try decode(&$0)] }
  }
}
