import Foundation

private let pieceSize = 1 << 20

/// An attachment's bytes.
public enum Content: Sendable {
  case data(Data)
  /// It is read piece by piece, so it need not fit in memory.
  case file(URL)

  /// Takes its turn before it leaves the caller's actor. "addFile" replies at once.
  func write(to tablet: Handle, _ request: Value, _ isolation: isolated (any Actor)?) async throws -> Attachment {
    try Task.checkCancellation()
    defer { withExtendedLifetime(tablet) {} }
    return try await copy(to: tablet.callBlocking("addFile", request).handle!)
  }

  private func copy(to writer: Handle) async throws -> Attachment {
    switch self {
    case .data(let data):
      for start in stride(from: 0, to: data.count, by: pieceSize) {
        _ = try await writer.call("write", bytes: data.dropFirst(start).prefix(pieceSize))
      }
    case .file(let url):
      let file = try FileHandle(forReadingFrom: url)
      defer { try? file.close() }
      while let piece = try file.read(upToCount: pieceSize), !piece.isEmpty { _ = try await writer.call("write", bytes: piece) }
    }
    return Attachment(try await writer.call("finish").value())!
  }
}

extension Fields {
  /// The attachments that the fields refer to, by field name and then in the order of any list.
  public func attachments() throws -> [Attachment] {
    try Handle.library.callBlocking("filesIn", .fields(self)).value().list!.compactMap(Attachment.init)
  }
}

/// Reads an attachment, which stays on the device as long as the reader lives. Iterating gives all of it, in pieces.
public struct AttachmentReader: AsyncSequence, Sendable {
  private let handle: Handle
  private let tablet: Handle  // keeps it open
  public let size: Int

  init(_ reply: Reply, of tablet: Handle) throws {
    self.tablet = tablet
    handle = reply.handle!
    size = Int(try reply.value().int!)
  }

  /// Returns fewer bytes than asked only at the file's end.
  public func read(from offset: Int = 0, count: Int = .max) async throws -> Data {
    var data = Data()
    while data.count < count && offset + data.count < size {
      let piece = try await handle.call("read", ["offset": Value(offset + data.count), "size": Value(count - data.count)]).data
      data.append(piece)
    }
    return data
  }

  public func makeAsyncIterator() -> Iterator { Iterator(reader: self) }

  public struct Iterator: AsyncIteratorProtocol {
    let reader: AttachmentReader
    var offset = 0

    public mutating func next() async throws -> Data? {
      let piece = try await reader.read(from: offset, count: pieceSize)
      offset += piece.count
      return piece.isEmpty ? nil : piece
    }
  }
}
