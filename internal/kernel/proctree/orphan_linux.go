package proctree

import "syscall"

// ContinueIfOrphaned gives the attributes of a child that is continued when its parent
// dies. Otherwise a stopped child would never notice, and hold its memory for ever.
func ContinueIfOrphaned() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGCONT}
}
