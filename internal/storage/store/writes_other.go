//go:build !linux

package store

// Without inotify, only a file's time tells of a write.
type report struct{}

func (*watched) begin()           {}
func (*watched) wasWritten() bool { return false }
func (*watched) end()             {}
