// Converts between the package's types and the JSON of docs/c.md. A reply that lacks a member is a bug in the core, and traps.
import Foundation

extension Value {
  /// An object of those members that are not nil.
  static func members(_ members: KeyValuePairs<String, Value?>) -> Value {
    .object(Dictionary(uniqueKeysWithValues: members.compactMap { name, value in value.map { (name, $0) } }))
  }

  static func query(_ sql: String, _ args: [Value]) -> Value {
    ["sql": .string(sql), "args": .list(args.map { $0.bytes.map { ["bytes": .base64($0)] } ?? $0 })]
  }

  fileprivate static func base64(_ data: Data) -> Value { .string(data.base64EncodedString()) }

  static func milliseconds(_ interval: TimeInterval) -> Value { .int(Int64(max(-1e15, min(1e15, interval * 1000)))) }

  fileprivate var decodedBytes: Value { .bytes(Data(base64Encoded: string!)!) }

  fileprivate var date: Date? { int.map { Date(timeIntervalSince1970: Double($0) / 1000) } }

  fileprivate var error: GrouplogError? { self == .absent ? nil : GrouplogError(wire: self) }

  fileprivate var fields: Fields? {
    guard var fields = self["json"].object else { return nil }
    for (name, text) in self["bytes"].object ?? [:] { fields[name] = text.decodedBytes }
    for name in self["absent"].list ?? [] { fields[name.string!] = .absent }
    return fields
  }

  static func fields(_ fields: Fields) -> Value {
    let json = fields.filter { $0.value.bytes == nil && $0.value != .absent }
    if json.count == fields.count { return ["json": .object(json)] }
    return [
      "json": .object(json),
      "bytes": .object(fields.compactMapValues { $0.bytes.map(base64) }),
      "absent": .list(fields.filter { $0.value == .absent }.keys.map(Value.string)),
    ]
  }

  public init(_ file: Attachment) {
    self = .members([
      "$file": .string(file.hash), "size": .int(file.size), "name": file.name.map(Value.string),
      "media_type": file.mediaType.map(Value.string),
    ])
  }
}

// Queries' results are read straight from the reply, since a dictionary for each record would double their cost.
extension JSONReader {
  mutating func record() throws -> LocalRecord {
    var (ref, place, state, fields, version) = (Ref(region: "", type: "", id: ""), "", "", Fields(), "")
    try members { reader, name in
      switch name {
      case "region": ref.region = try reader.text()
      case "type": ref.type = try reader.text()
      case "id": ref.id = try reader.text()
      case "place": place = try reader.text()
      case "state": state = try reader.text()
      case "fields": fields = try reader.value().fields!
      case "version": version = try reader.text()
      default: _ = try reader.value()
      }
    }
    return LocalRecord(ref: ref, place: place, state: .init(rawValue: state)!, fields: fields, version: version)
  }

  mutating func records() throws -> [LocalRecord] { try list { try $0.record() } }

  mutating func rows() throws -> [Row] {
    try list {
      try $0.object().mapValues { cell in cell.object == nil ? cell : cell.fields.map(Value.object) ?? cell["bytes"].decodedBytes }
    }
  }
}

extension Config {
  func wire(path: String) -> Value {
    .members([
      "path": .string(path), "profile": profile.map { .string($0.path) }, "servers": .list(servers.map(Value.string)),
      "ca": ca.map(Value.string), "token": token.map(Value.string), "refreshes": .bool(refreshToken != nil),
      "user": user.map(Value.string), "key": key.map(Value.base64), "patienceMs": patience.map(Value.milliseconds),
      "retainMs": retain.map(Value.milliseconds), "liveSilenceMs": liveSilence.map(Value.milliseconds),
      "cacheBytes": cacheBytes.map(Value.int), "meteredBytes": meteredBytes.map(Value.int), "appVersion": appVersion.map(Value.string),
      "proxy": proxy.map(Value.string),
    ])
  }
}

extension GrouplogError {
  init(wire: Value) { self.init(code: wire["code"].string!, message: wire["message"].string!) }
}

extension Table {
  init(wire: Value) { self.init(region: wire["region"].string!, type: wire["type"].string!) }
}

extension Ref {
  init(wire: Value) { self.init(region: wire["region"].string!, type: wire["type"].string!, id: wire["id"].string!) }

  var wire: Value { ["region": .string(region), "type": .string(type), "id": .string(id)] }
}

extension Need {
  init(wire: Value) {
    self.init(
      region: wire["region"].string!, type: wire["type"].string!, under: wire["under"].string, from: wire["from"].string,
      to: wire["to"].string)
  }

  var wire: Value {
    .members([
      "region": .string(region), "type": .string(type), "under": under.map(Value.string), "from": from.map(Value.string),
      "to": to.map(Value.string),
    ])
  }
}

extension Edit {
  init(wire: Value) {
    self.init(
      op: Op(rawValue: wire["op"].string!)!, ref: Ref(wire: wire), fields: wire["fields"].fields, place: wire["place"].string,
      to: wire["to"].string, require: wire["require"].fields, mustBeNew: wire["ifNew"] == true, overwrite: wire["overwrite"] == true)
  }

  var wire: Value {
    .members([
      "op": .string(op.rawValue), "region": .string(ref.region), "type": .string(ref.type), "id": .string(ref.id),
      "fields": fields.map(Value.fields), "place": place.map(Value.string), "to": to.map(Value.string),
      "require": require.map(Value.fields), "ifNew": mustBeNew ? true : nil, "overwrite": overwrite ? true : nil,
      "from": version.map(Value.string),
    ])
  }
}

extension Problem {
  init(wire: Value) {
    self.init(
      id: wire["id"].int!, kind: Kind(rawValue: wire["kind"].string!)!, code: wire["code"].string!, message: wire["message"].string!,
      time: wire["time"].date!, call: wire["call"].int!, author: wire["author"].string!, edit: Edit(wire: wire["edit"]),
      lost: wire["lost"].fields!, lostPlace: wire["lostPlace"].string, movedTo: wire["movedTo"].string)
  }
}

extension Call {
  init(wire: Value) {
    self.init(
      id: wire["id"].int!, author: wire["author"].string!, time: wire["time"].date, sent: wire["sent"].bool!,
      edits: wire["edits"].list!.map(Edit.init))
  }
}

extension SyncProgress {
  init(wire: Value) {
    self.init(
      activity: Activity(rawValue: wire["activity"].string!)!, server: wire["server"].string, retryAt: wire["retryAt"].date,
      error: wire["error"].error, uploaded: wire["uploaded"].int!, uploadTotal: wire["uploadTotal"].int!,
      downloaded: wire["downloaded"].int!, downloadTotal: wire["downloadTotal"].int!, requests: wire["requests"].int!,
      snapshots: wire["snapshots"].int!, repairs: wire["repairs"].int!)
  }
}

extension Status {
  init(wire: Value) {
    self.init(
      progress: SyncProgress(wire: wire["progress"]), user: wire["user"].string!, unsaved: wire["unsaved"].int!,
      waiting: wire["waiting"].object!.mapValues { $0.int! }, unsentFiles: wire["unsentFiles"].int!, problems: wire["problems"].int!,
      lastSync: wire["lastSync"].date,
      needs: wire["needs"].list!.map {
        NeedStatus(
          need: Need(wire: $0["need"]), ready: $0["ready"].bool!, downloaded: $0["downloaded"].int!,
          downloadTotal: $0["downloadTotal"].int!, error: $0["error"].error)
      })
  }
}

extension Attachment {
  /// The file that a value refers to, if it is a reference.
  public init?(_ value: Value) {
    guard let hash = value["$file"].string else { return nil }
    self.init(hash: hash, size: value["size"].int ?? 0, name: value["name"].string, mediaType: value["media_type"].string)
  }
}

extension FileStatus {
  init(wire: Value) {
    self.init(
      hash: wire["hash"].string!, state: State(rawValue: wire["state"].string!)!, size: wire["size"].int!,
      transferred: wire["transferred"].int!, error: wire["error"].error)
  }
}

extension Prefetch {
  init(wire: Value) { self.init(Need(wire: wire["need"]), maxBytes: wire["maxBytes"].int) }

  var wire: Value { .members(["need": need.wire, "maxBytes": maxBytes.map(Value.int)]) }
}
