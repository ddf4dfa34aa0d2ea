package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// release is the version in CHANGELOG.md.
const release = "0.4.0"

// formatVersion returns the release, the commit if the build recorded one, and the toolchain.
func formatVersion() string {
	version := release
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				version += fmt.Sprintf("+%.12s", setting.Value)
			}
		}
	}
	return fmt.Sprintf("photostore %s %s %s/%s", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
