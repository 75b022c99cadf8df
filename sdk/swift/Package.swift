// swift-tools-version:6.0
import PackageDescription

let package = Package(
  name: "Grouplog",
  platforms: [.iOS(.v15), .macOS(.v12)],
  products: [.library(name: "Grouplog", targets: ["Grouplog"])],
  targets: [
    .systemLibrary(name: "CGrouplog", pkgConfig: "grouplog"),
    .target(
      name: "Grouplog", dependencies: ["CGrouplog"], resources: [.copy("PrivacyInfo.xcprivacy")],
      // Go's runtime needs these, and a static library cannot ask for them itself.
      linkerSettings: [
        .linkedLibrary("resolv", .when(platforms: [.iOS, .macOS])),
        .linkedFramework("Security", .when(platforms: [.iOS, .macOS])),
      ]),
  ]
)
