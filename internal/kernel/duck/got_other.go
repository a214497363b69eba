//go:build !linux

package duck

// NoteReads does nothing here, since only Linux's linkers can put a function between DuckDB and the system.
func NoteReads() {}
