/// An area in WGS 84 degrees, with its edges. It crosses the 180th meridian if `west` is greater than `east`.
public struct GeoBox: Hashable, Sendable {
  public var south: Double
  public var west: Double
  public var north: Double
  public var east: Double

  public init(south: Double, west: Double, north: Double, east: Double) {
    (self.south, self.west, self.north, self.east) = (south, west, north, east)
  }

  var wire: Value { ["south": Value(south), "west": Value(west), "north": Value(north), "east": Value(east)] }
}

/// A point in WGS 84 degrees, and a radius in metres.
public struct GeoCircle: Hashable, Sendable {
  public var latitude: Double
  public var longitude: Double
  public var radius: Double

  public init(latitude: Double, longitude: Double, radius: Double) {
    (self.latitude, self.longitude, self.radius) = (latitude, longitude, radius)
  }

  var wire: Value { ["latitude": Value(latitude), "longitude": Value(longitude), "radius": Value(radius)] }
}

/// The records that meet all the conditions that are given. With no word and no area there are none.
public struct Search: Hashable, Sendable {
  public var region: String?
  public var type: String?
  /// What a user has typed. Each word must start a word of the record. Words in double quotes must be whole, and follow each other.
  public var text: String?
  public var box: GeoBox?
  public var near: GeoCircle?
  /// SQL over the columns of `records`.
  public var condition: String
  public var args: [Value]
  public var limit: Int?

  public init(
    region: String? = nil, type: String? = nil, text: String? = nil, box: GeoBox? = nil, near: GeoCircle? = nil,
    where condition: String = "", args: [Value] = [], limit: Int? = nil
  ) {
    (self.region, self.type, self.text, self.box, self.near) = (region, type, text, box, near)
    (self.condition, self.args, self.limit) = (condition, args, limit)
  }

  var wire: Value {
    .members([
      "region": region.map(Value.string), "type": type.map(Value.string), "text": text.map(Value.string), "box": box?.wire,
      "near": near?.wire, "where": .query(condition, args), "limit": limit.map { Value($0) },
    ])
  }
}

/// A record that a search has found.
public struct Found: Hashable, Identifiable, Sendable {
  public let record: LocalRecord
  /// Metres from the centre of the search's circle.
  public let distance: Double

  public var id: Ref { record.ref }
}

extension JSONReader {
  mutating func found() throws -> [Found] {
    try list { item in
      var (record, distance): (LocalRecord?, Double?)
      try item.members { reader, name in
        if name == "record" { record = try reader.record() } else { distance = try reader.value().double }
      }
      return Found(record: record!, distance: distance!)
    }
  }
}
