// Package running names the program of this process, so that its children can run the same one.
package running

import "os"

// Program stays the running one when an upgrade replaces or removes its file. Without /proc, it is that file.
func Program() (string, error) {
	const self = "/proc/self/exe"
	if _, err := os.Stat(self); err == nil {
		return self, nil
	}
	return os.Executable()
}
