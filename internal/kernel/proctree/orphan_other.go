//go:build !linux

package proctree

import "syscall"

// ContinueIfOrphaned gives the attributes of a child that is continued when its parent
// dies. POSIX does that for a process group that has lost its last parent outside it.
func ContinueIfOrphaned() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
