// What is particular to Swift. The conformance suite covers the rest.
import Foundation
import Grouplog
import XCTest

private let order = Ref(region: "north", type: "order", id: "17")
private let endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)"

final class GrouplogTests: XCTestCase {
  private let folder = FileManager.default.temporaryDirectory.appendingPathComponent("grouplog-\(UUID())")
  private var store: URL { folder.appendingPathComponent("store.db") }
  private var tablet: Tablet!

  override func setUp() async throws {
    try FileManager.default.createDirectory(at: folder, withIntermediateDirectories: true)
    tablet = try await Tablet(store)
    try await tablet.setNeeds([Need(region: "north", type: "order")])
  }

  override func tearDown() async throws {
    try await tablet.close()
    try FileManager.default.removeItem(at: folder)
  }

  func testCodableKeepsEveryDigit() async throws {
    struct Order: Codable, Equatable {
      var serial = Int64.max
      var mask = UInt64.max
      var price = Decimal(string: "0.1000000000000000000001")!
      var photo: Data?
    }
    try await tablet.apply(.put(order, Fields(encoding: Order())), .patch(order, ["photo": .bytes(Data([0, 255]))]))
    let fields = try await tablet.get(order)!.fields
    XCTAssertEqual(try fields.decode(), Order(photo: Data([0, 255])))
    XCTAssertEqual(fields["mask"], .number("18446744073709551615"))
    XCTAssertEqual(fields["price"]?.decimal, Order().price)
    XCTAssertNil(Value.number("0." + String(repeating: "3", count: 50)).decimal)
    XCTAssertNil(Value.number("1e400").decimal)
  }

  func testJSONReadsWhatItWritesAndNothingElse() throws {
    let text = #"[1e99999999999,"\u0000\u001f\\\"😀",{"":[]},-0.5,null,true]"#
    XCTAssertEqual(try Value(json: text).json(), text)
    XCTAssertEqual(try Value(json: #" "\ud83d\ude00\/\n" "#), "😀/\n")
    for bad in ["", "[1,", "[1 2]", "\"a", "\"\\", "\"\\u12", "{1:2}", "tru", "1.", "-", "1 1", String(repeating: "[", count: 100_000)] {
      XCTAssertThrowsError(try Value(json: bad))
    }
  }

  func testAValueThatIsNotJSONIsRefused() async throws {
    for bad in [Value(Double.nan), Value(Decimal.nan), .number(#"1,"other":2"#), [.bytes(Data())], [.absent]] {
      do {
        try await tablet.apply(.put(order, ["bad": bad]))
        XCTFail("\(bad) was accepted")
      } catch let error as GrouplogError {
        XCTAssertEqual(error.code, "invalid_request")
      }
    }
  }

  func testCancellingEndsAQuery() async throws {
    let task = Task { [tablet] in try await tablet!.query("\(endless) SELECT max(i) FROM n") }
    try await Task.sleep(nanoseconds: 20_000_000)
    task.cancel()
    let result = await task.result
    XCTAssertThrowsError(try result.get()) { XCTAssert($0 is CancellationError, "\($0)") }
  }

  func testLeavingALoopFreesItsQuery() async throws {
    for _ in 0..<300 {  // more than may be open at once
      for try await _ in tablet.queryEach("\(endless) SELECT zeroblob(300000) FROM n") { break }
    }
  }

  func testWritesThatAnActorBeginsKeepTheirOrderAndTheirUser() async throws {
    try await tablet.apply(.put(order, [:]))
    for round in 0..<100 {
      for task in await Self.typeAndSignOut(on: tablet, round) { try await task.value }
      try await tablet.setUser("ana")  // he cannot read her edits
      let fields = try await tablet.get(order)?.fields
      let authors = try await tablet.unsaved().suffix(5).map(\.author)
      XCTAssertEqual(fields?["note"], .string("fuse \(round)"))
      XCTAssertEqual(authors, Array(repeating: "ana", count: 5))
    }
  }

  @MainActor private static func typeAndSignOut(on tablet: Tablet, _ round: Int) -> [Task<Void, any Error>] {
    var tasks = [Task { try await tablet.setUser("ana") }]
    for typed in ["f", "fu", "fus", "fuse"] {
      tasks.append(Task { try await tablet.apply(.patch(order, ["note": .string("\(typed) \(round)")])) })
    }
    tasks.append(Task { _ = try await tablet.attach(.data(Data("photo \(round)".utf8)), name: "a.jpg", to: order, field: "photo") })
    tasks.append(Task { try await tablet.setUser("ben") })
    return tasks
  }

  func testATabletThatIsDroppedLetsGoOfItsStore() async throws {
    try await tablet.close()
    _ = try await Tablet(store, config: Config(refreshToken: { "" }))
    for _ in 0..<6000 {
      if let again = try? await Tablet(store) {
        tablet = again
        return
      }
      try await Task.sleep(nanoseconds: 10_000_000)
    }
    XCTFail("the store is still in use")
  }

  func testAFileIsReadFromAnyOffset() async throws {
    let content = Data((0..<2_500_000).map { UInt8($0 % 251) }).dropFirst(3)
    let file = try await tablet.addFile(.data(content), name: "scan.pdf")
    let read = try await tablet.openFile(file).read(from: 5)
    XCTAssertEqual(read, content.dropFirst(5))
    XCTAssertEqual(try ["scans": [Value(file)]].attachments(), [file])
  }
}
