// Package version identifies the running program.
package version

import "runtime/debug"

// Number is the version of this source tree. scripts/release reads it.
const Number = "0.6.0"

// release is set by scripts/release through the linker.
var release string

// Get returns the release's name. Any other build returns Number, with its commit
// if the Go toolchain has recorded one, as in "0.6.0+0123456789ab".
func Get() string {
	if release != "" {
		return release
	}
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Number + "+" + setting.Value[:min(len(setting.Value), 12)]
			}
		}
	}
	return Number
}
