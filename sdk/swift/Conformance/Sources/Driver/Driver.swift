// Plays the app in the conformance suite. sdk/conformance/README.md describes the commands.
import Foundation
import Grouplog

actor Log {
  var items: [Value] = []

  func add(_ item: Value) { items.append(item) }

  func follow<T>(_ results: Results<T>) async throws {
    for try await item in results { add(shown(item)) }
  }
}

func ref(_ data: Value) -> Ref {
  let parts = data.string!.split(separator: "/").map(String.init)
  return Ref(region: parts[0], type: parts[1], id: parts[2])
}

func order(_ number: Int64) -> Ref { Ref(region: "north", type: "order", id: String(number)) }

func need(_ data: Value) -> Need {
  Need(
    region: data["region"].string!, type: data["type"].string!, under: data["under"].string, from: data["from"].string,
    to: data["to"].string)
}

func circle(_ data: Value) -> GeoCircle? {
  data["radius"].double.map { GeoCircle(latitude: data["latitude"].double!, longitude: data["longitude"].double!, radius: $0) }
}

func search(_ data: Value, _ args: [Value]) -> Search {
  let edges = data["box"].object?.mapValues { $0.double! }
  return Search(
    region: data["region"].string, type: data["type"].string, text: data["text"].string,
    box: edges.map { GeoBox(south: $0["south"]!, west: $0["west"]!, north: $0["north"]!, east: $0["east"]!) }, near: circle(data["near"]),
    where: data["where"].string ?? "", args: args, limit: data["limit"].int.map { Int($0) })
}

func value(_ data: Value) -> Value {
  data["$absent"] == true ? .absent : data["$bytes"].string.map { .bytes(Data(base64Encoded: $0)!) } ?? data
}

func edit(_ data: Value) -> Edit {
  let (ref, fields) = (ref(data["ref"]), data["fields"].object?.mapValues(value) ?? [:])
  var edit: Edit =
    switch data["op"] {
    case "put": .put(ref, fields)
    case "patch": .patch(ref, fields)
    case "add": .add(ref, fields)
    case "append": .append(ref, fields)
    case "delete": .delete(ref)
    default: .move(ref, to: data["to"].string!)
    }
  if let place = data["place"].string { edit = edit.at(place) }
  if let require = data["require"].object { edit = edit.onlyIf(require.mapValues(value)) }
  if let from = data.object?["from"] { edit = from.string.map { edit.from(version: $0) } ?? edit.from(nil) }
  if data["ifNew"] == true { edit = edit.ifNew() }
  return data["overwrite"] == true ? edit.overwriting() : edit
}

func shown(_ item: Any) -> Value {
  let mirror = Mirror(reflecting: item)
  if mirror.displayStyle == .optional { return mirror.children.first.map { shown($0.value) } ?? .null }
  switch item {
  case is Void: return .null
  case Value.absent: return ["$absent": true]
  case Value.bytes(let data): return ["$bytes": .string(data.base64EncodedString())]
  case Value.object(let members): return .object(members.mapValues(shown))
  case let value as Value: return value
  case let text as String: return .string(text)
  case let flag as Bool where type(of: item) == Bool.self: return .bool(flag)
  case let number as any BinaryInteger: return Value(number)
  case let number as Double: return Value(number)
  case let date as Date: return Value(date.timeIntervalSince1970 * 1000)
  case let file as Attachment: return Value(file)
  case let named as any RawRepresentable: return shown(named.rawValue)
  case let items as [Any]: return .list(items.map(shown))
  case let members as [String: Any]: return .object(members.mapValues(shown))
  default:
    var members = Dictionary(uniqueKeysWithValues: mirror.children.map { ($0.label!, shown($0.value)) })
    members["ifNew"] = members["mustBeNew"]
    return .object(members.merging(members["ref"]?.object ?? [:]) { own, _ in own })
  }
}

func save(_ reader: AttachmentReader, as url: URL) async throws -> Int {
  var data = Data()
  for try await piece in reader { data.append(piece) }
  try data.write(to: url)
  return reader.size
}

func open(_ c: Value, refreshes: Log) async throws -> Tablet {
  let data = c["config"]
  var config = Config(servers: data["servers"].list!.map { $0.string! }, ca: data["ca"].string, token: data["token"].string)
  (config.key, config.user, config.patience) = (value(data["key"]).bytes, data["user"].string, data["patienceMs"].double.map { $0 / 1000 })
  config.proxy = data["proxy"].string
  config.appVersion = data["appVersion"].string
  if let token = data["refresh"].string {
    config.refreshToken = {
      await refreshes.add(.null)
      if token.isEmpty { throw CocoaError(.featureUnsupported) }
      return token
    }
  }
  return try await Tablet(URL(fileURLWithPath: c["path"].string!), config: config)
}

func run(_ c: Value, on tablet: Tablet, seen: Log) async throws -> Any {
  let (sql, args) = (c["sql"].string ?? "", c["args"].list?.map(value) ?? [])
  let (needs, edits) = (c["needs"].list?.map(need) ?? [], c["edits"].list?.map(edit) ?? [])
  var path: URL { URL(fileURLWithPath: c["path"].string!) }
  var file: Attachment { Attachment(c["file"])! }
  let (times, among) = (c["times"].int ?? 0, c["among"].int ?? 0)
  var names: [String] { c["fields"].list!.map { $0.string! } }
  var hours: Int64 = 0
  switch c["do"].string! {
  case "close": try await tablet.close()
  case "suspend": try tablet.suspend()
  case "resume": try await tablet.resume()
  case "setToken": try await tablet.setToken(c["token"].string!)
  case "setUser": try await tablet.setUser(c["user"].string!)
  case "setNeeds": try await tablet.setNeeds(needs)
  case "needs": return try await tablet.needs()
  case "ready": return try await tablet.isReady(need(c["need"]))
  case "apply": try await tablet.apply(edits)
  case "unsaved": return try await tablet.unsaved()
  case "withdraw": try await tablet.withdraw(c["call"].int!)
  case "problems": return try await tablet.problems()
  case "resolve": try await tablet.resolve(c["ids"].list!.map { $0.int! }, with: edits)
  case "retryProblems":
    let problems = try await tablet.problems()
    try await tablet.resolve(problems.map(\.id), with: problems.map(\.edit))
  case "get": return try await tablet.get(ref(c["ref"])) as Any
  case "list": return try await tablet.list(region: need(c["table"]).region, type: need(c["table"]).type)
  case "select": return try await tablet.select(sql, args)
  case "query": return try await tablet.query(sql, args)
  case "selectEach": return try await tablet.selectEach(sql, args).reduce(0) { count, _ in count + 1 }
  case "queryEach": return try await tablet.queryEach(sql, args).reduce(0) { count, _ in count + 1 }
  case "watchSelect": try await seen.follow(tablet.watchSelect(sql, args))
  case "watchQuery": try await seen.follow(tablet.watchQuery(sql, args))
  case "changes": try await seen.follow(tablet.changes)
  case "index": try await names.count == 1 ? tablet.index(names[0]) : tablet.index(names[0], names[1])
  case "dropIndex": try await names.count == 1 ? tablet.dropIndex(names[0]) : tablet.dropIndex(names[0], names[1])
  case "indexText": try await tablet.indexText(type: c["type"].string!, fields: names)
  case "indexLocation": try await tablet.indexLocation(type: c["type"].string!, fields: names)
  case "search": return try await tablet.search(search(c["search"], args))
  case "watchSearch": try await seen.follow(tablet.watchSearch(search(c["search"], args)))
  case "needsAround":
    return try await tablet.needs(region: need(c["table"]).region, type: need(c["table"]).type, around: circle(c["circle"])!)
  case "sync": try await tablet.sync()
  case "syncRecords": try await tablet.syncRecords()
  case "syncFor": return try await tablet.sync(for: Double(c["limitMs"].int!) / 1000)
  case "setProxy": try await tablet.setProxy(c["proxy"].string!)
  case "syncFirst": try await tablet.sync(first: needs) { await seen.add(.bool(try await tablet.isReady(needs[0]))) }
  case "live": try await tablet.live()
  case "linkUp": try await tablet.linkUp()
  case "setMetered": try await tablet.setMetered(c["metered"].bool!)
  case "status": return try await tablet.status()
  case "progress": try await seen.follow(tablet.progress)
  case "addFile": return try await tablet.addFile(.file(path), name: c["name"].string!)
  case "attach": return try await tablet.attach(.file(path), name: c["name"].string!, to: ref(c["ref"]), field: c["field"].string!)
  case "filesIn": return try await tablet.get(ref(c["ref"]))!.fields.attachments()
  case "fetch": return try await save(tablet.fetch(file, of: ref(c["ref"])), as: path)
  case "openFile": return try await save(tablet.openFile(file), as: path)
  case "removeFile": try await tablet.removeFile(file)
  case "fileStatus": return try await tablet.fileStatus(file)
  case "unsentFiles": return try await tablet.unsentFiles()
  case "fileProgress": try await seen.follow(tablet.fileProgress)
  case "setPrefetch": try await tablet.setPrefetch(c["policies"].list!.map { Prefetch(need($0["need"]), maxBytes: $0["maxBytes"].int) })
  case "prefetches": return try await tablet.prefetches()
  case "repeatEdit":
    for i in 0..<times { try await tablet.apply(.patch(order(i % among), ["visits": .int(c["first"].int! + i)])) }
  case "repeatSelect":
    for i in 0..<times {
      for record in try await tablet.select(sql, ["crew \(i % among)"]) { hours += record.fields["hours"]!.int! }
    }
    return hours
  case "repeatGet":
    for i in 0..<times { hours += try await tablet.get(order(i % among))!.fields["hours"]!.int! }
    return hours
  case let other: fatalError("there is no command \(other)")
  }
  return ()
}

@main
struct Driver {
  var tablet: Tablet!
  var refreshes = Log()
  var jobs: [Value: (task: Task<Value, any Error>, seen: Log)] = [:]

  mutating func answer(_ c: Value) async throws -> Value {
    switch c["do"] {
    case "open":
      refreshes = Log()
      tablet = try await open(c, refreshes: refreshes)
      return .null
    case "userOf": return .string(try Tablet.user(of: c["token"].string!))
    case "refreshes": return await Value(refreshes.items.count)
    case "seen": return await .list(jobs[c["job"]]!.seen.items)
    case "cancel":
      jobs[c["job"]]!.task.cancel()
      fallthrough
    case "await": return try await jobs[c["job"]]!.task.value
    default:
      let (tablet, seen) = (tablet!, Log())
      let task = Task.detached { shown(try await run(c, on: tablet, seen: seen)) }
      if c["as"] == .absent { return try await task.value }
      jobs[c["as"]] = (task, seen)
      return .null
    }
  }

  static func main() async throws {
    // Reading blocks, so it has a thread of its own.
    let lines = AsyncStream<String> { lines in
      Thread.detachNewThread {
        while let line = readLine() { lines.yield(line) }
        lines.finish()
      }
    }
    var driver = Driver()
    for await line in lines {
      var answer: Value
      do {
        answer = ["ok": try await driver.answer(Value(json: line))]
      } catch {
        let code = (error as? GrouplogError)?.code ?? (error is CancellationError ? "cancelled" : "crash")
        answer = ["error": .string(code), "message": "\(error)"]
      }
      FileHandle.standardOutput.write(Data((try answer.json() + "\n").utf8))
    }
  }
}
