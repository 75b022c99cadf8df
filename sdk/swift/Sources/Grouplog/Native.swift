import CGrouplog
import Foundation

/// A failure of the library, or a refusal by the cluster.
public struct GrouplogError: LocalizedError, Hashable, Sendable {
  /// Stable, such as "precondition_failed", "revoked" or "in_use". docs/c.md lists them.
  public let code: String
  public let message: String

  public var errorDescription: String? { message }

  static func invalid(_ message: String) -> GrouplogError { GrouplogError(code: "invalid_request", message: message) }
}

/// Owns an object of the core's.
final class Handle: Sendable {
  static let library: Handle = {
    precondition(grouplog_abi_version() == GROUPLOG_ABI_VERSION, "the grouplog library is of another version than this package")
    return Handle(0)
  }()

  let number: grouplog_handle

  init(_ number: grouplog_handle) { self.number = number }

  deinit { grouplog_release(number) }

  @discardableResult
  func callBlocking(_ method: String, _ request: Value = .null, canceller: grouplog_handle = 0) throws -> Reply {
    let bytes = try request.encoded()
    return try withExtendedLifetime(self) { try Reply(grouplog_call(number, method, bytes, bytes.count, canceller)).checked() }
  }

  /// For edits and queries, which work and do not wait. They run on the task's own thread, which saves two switches.
  @discardableResult
  func callHere(_ method: String, _ request: Value = .null) async throws -> Reply {
    try await cancellable { try callBlocking(method, request, canceller: $0) }
  }

  @discardableResult
  func call(_ method: String, _ request: Value = .null) async throws -> Reply {
    try await call(method, bytes: request.encoded())
  }

  /// Holds no thread. A cancelled call returns once the method has ended, and with its result if that came first.
  func call(_ method: String, bytes: some ContiguousBytes & Sendable) async throws -> Reply {
    try await cancellable { canceller in
      try await withCheckedContinuation { start(method, bytes, canceller: canceller, then: $0) }.checked()
    }
  }

  /// Takes its turn before it leaves the caller's actor, so that an actor's writes keep their order. Once begun, it cannot be cancelled.
  func write(_ method: String, _ request: Value, _ isolation: isolated (any Actor)?) async throws {
    try Task.checkCancellation()
    defer { withExtendedLifetime(self) {} }
    let bytes = try request.encoded()
    _ = try await withCheckedContinuation(isolation: isolation) { start(method, bytes, canceller: 0, then: $0) }.checked()
  }

  private func start(_ method: String, _ bytes: some ContiguousBytes, canceller: grouplog_handle, then: CheckedContinuation<Reply, Never>) {
    let finished: grouplog_callback = { waiter, reply in
      Unmanaged<Waiter>.fromOpaque(waiter!).takeRetainedValue().continuation.resume(returning: Reply(reply))
    }
    let waiter = Unmanaged.passRetained(Waiter(then)).toOpaque()
    bytes.withUnsafeBytes { grouplog_start(number, method, $0.baseAddress, $0.count, canceller, finished, waiter) }
  }

  private func cancellable(_ body: (grouplog_handle) async throws -> Reply) async throws -> Reply {
    try Task.checkCancellation()
    let canceller = grouplog_canceller()
    defer { withExtendedLifetime(self) { grouplog_release(canceller) } }
    return try await withTaskCancellationHandler(operation: { try await body(canceller) }, onCancel: { grouplog_release(canceller) })
  }

  /// For what is meant to last until the tablet is closed.
  @discardableResult
  func callUnlessClosed(_ method: String) async throws -> Reply? {
    do {
      return try await call(method)
    } catch let error as GrouplogError where error.code == "closed" {
      return nil
    }
  }
}

private final class Waiter {
  let continuation: CheckedContinuation<Reply, Never>

  init(_ continuation: CheckedContinuation<Reply, Never>) { self.continuation = continuation }
}

/// Owns a reply's data, which nothing changes.
final class Reply: @unchecked Sendable {
  private let raw: grouplog_reply
  let handle: Handle?

  init(_ raw: grouplog_reply) {
    self.raw = raw
    handle = raw.handle == 0 ? nil : Handle(raw.handle)
  }

  deinit { grouplog_free(raw.data) }

  var ended: Bool { raw.status == GROUPLOG_END }

  var data: Data { withExtendedLifetime(self) { Data(bytes: raw.data, count: raw.size) } }

  func value() throws -> Value { try read { try $0.document() } }

  func read<T>(_ body: (inout JSONReader) throws -> T) throws -> T {
    defer { withExtendedLifetime(self) {} }
    var reader = JSONReader(UnsafeRawBufferPointer(start: raw.data, count: raw.size))
    return try body(&reader)
  }

  fileprivate func checked() throws -> Reply {
    guard raw.status == GROUPLOG_FAILED else { return self }
    let error = GrouplogError(wire: try value())
    throw error.code == "cancelled" && Task.isCancelled ? CancellationError() : error
  }
}
