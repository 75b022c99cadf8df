package node

import "runtime/debug"

// release is this release's number, as in CHANGELOG.md.
const release = "0.7.0"

// Version is the release's number, and the commit if the Go toolchain stamped one.
func Version() string {
	version := release
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings { // the revision comes first
			switch {
			case setting.Key == "vcs.revision":
				version += "+" + setting.Value[:min(len(setting.Value), 7)]
			case setting.Key == "vcs.modified" && setting.Value == "true":
				version += ".modified"
			}
		}
	}
	return version
}
