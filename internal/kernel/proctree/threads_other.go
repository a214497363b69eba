//go:build !linux

package proctree

// stopThreads does nothing, since commands are traced only on Linux.
func stopThreads(int) {}
