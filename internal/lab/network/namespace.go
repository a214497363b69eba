package network

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const threadNamespace = "/proc/thread-self/ns/net"

// A namespace is a network namespace, kept alive by an open file.
type namespace struct{ *os.File }

func newNamespace() (ns namespace, err error) {
	err = visit(
		func() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) },
		func() (err error) {
			ns.File, err = os.Open(threadNamespace)
			return err
		})
	return ns, err
}

func (ns namespace) enter() error {
	return os.NewSyscallError("setns", unix.Setns(int(ns.Fd()), unix.CLONE_NEWNET))
}

func (ns namespace) within(do func() error) error { return visit(ns.enter, do) }

// visit moves this thread, calls do, and moves it back. Letting the thread die
// would be simpler, but would kill the children that asked to die with it.
func visit(move, do func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(threadNamespace)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := move(); err != nil {
		return err
	}
	defer func() {
		if err := (namespace{home}).enter(); err != nil {
			panic(fmt.Sprintf("a thread cannot return to its network namespace: %v", err))
		}
	}()
	return do()
}
