# Builds every package for a tag, and drafts a release with them.
# It has never been run, and neither have the builds for Android and iOS that it calls.
name: Release
on:
  push:
    tags: ["v*"]
permissions:
  contents: read

jobs:
  linux:
    runs-on: ubuntu-24.04 # which has the Android NDK, a JDK and Kotlin
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with: { go-version-file: go.mod }
      - uses: actions/setup-node@v4
        with: { node-version: 22 }
      - run: sudo apt-get update && sudo apt-get install -y gcc-mingw-w64-x86-64-win32 gcc-aarch64-linux-gnu libc6-dev-arm64-cross
      - run: KOTLIN_HOME=$(dirname "$(realpath "$(command -v kotlinc)")")/.. scripts/release-all
      - uses: actions/upload-artifact@v4
        with: { name: linux, path: dist/release }

  ios:
    runs-on: macos-15
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with: { go-version-file: go.mod }
      - run: sdk/build-ios && tar -czf "grouplog-sdk-${GITHUB_REF_NAME#v}-ios.tar.gz" LICENSE -C dist/sdk ios
      - uses: actions/upload-artifact@v4
        with: { name: ios, path: "*.tar.gz" }

  draft:
    needs: [linux, ios]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with: { merge-multiple: true }
      - run: sha256sum grouplog* >SHA256SUMS && gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --draft ./*
        env:
          GH_TOKEN: ${{ github.token }}
