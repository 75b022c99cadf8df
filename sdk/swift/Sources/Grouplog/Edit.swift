/// One change to one record. Build it with the static functions, and pass it to `Tablet.apply`.
public struct Edit: Hashable, Sendable {
  public enum Op: String, Sendable {
    case put, patch, add, append, delete, move
    /// The store has lost the edit's content, as a problem's may have. Such an edit cannot be applied.
    case unknown = ""
  }

  public var op: Op
  public var ref: Ref
  public var fields: Fields?
  public var place: String?
  /// A move's target region.
  public var to: String?
  public var require: Fields?
  public var mustBeNew = false
  public var overwrite = false
  /// The version of the record that it was made from.
  public var version: String?

  /// The version of a record that was not found.
  public static let noRecord = "none"

  /// Creates a record, or gives it exactly these fields. Others' changes merge as with a patch of what it changes.
  public static func put(_ ref: Ref, _ fields: Fields) -> Edit { Edit(op: .put, ref: ref, fields: fields) }

  /// Sets some fields. Others' changes to other fields merge; a change to the same field is a conflict.
  public static func patch(_ ref: Ref, _ fields: Fields) -> Edit { Edit(op: .patch, ref: ref, fields: fields) }

  /// Adds each number to its field, exactly. Others' additions count too.
  public static func add(_ ref: Ref, _ numbers: Fields) -> Edit { Edit(op: .add, ref: ref, fields: numbers) }

  /// Appends each value to the list in its field. Others' items stay.
  public static func append(_ ref: Ref, _ items: Fields) -> Edit { Edit(op: .append, ref: ref, fields: items) }

  /// Deletes a record, unless it has changed since the device last saw it.
  public static func delete(_ ref: Ref) -> Edit { Edit(op: .delete, ref: ref) }

  /// Takes a record to another region, with whatever others have done to it.
  public static func move(_ ref: Ref, to region: String) -> Edit { Edit(op: .move, ref: ref, to: region) }

  /// Also sets the record's place.
  public func at(_ place: String) -> Edit { setting(\.place, place) }

  /// Names the record that the edit was made from, or nil if there was none. It then merges with all that has been downloaded since.
  public func from(_ record: LocalRecord?) -> Edit { from(version: record?.version ?? Edit.noRecord) }

  /// The same, for an app that has kept only the record's version.
  public func from(version: String) -> Edit { setting(\.version, version) }

  /// Applies only while the record holds these values.
  public func onlyIf(_ require: Fields) -> Edit { setting(\.require, require) }

  /// Applies only if there is no such record.
  public func ifNew() -> Edit { setting(\.mustBeNew, true) }

  /// Makes a put or a delete apply whatever others have done to the record.
  public func overwriting() -> Edit { setting(\.overwrite, true) }

  private func setting<T>(_ property: WritableKeyPath<Edit, T>, _ value: T) -> Edit {
    var edit = self
    edit[keyPath: property] = value
    return edit
  }
}
