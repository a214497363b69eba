package host

import "runtime/debug"

// Release is the version that the go command has stamped in this program: a tag, or a commit and its time.
func Release() string {
	info, _ := debug.ReadBuildInfo() // which every program of a module has
	return info.Main.Version
}
