package confine

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// absentCalls get round the namespaces or the patrol. To a command they do not
// exist, which runtimes take in their stride.
var absentCalls = []uint32{
	unix.SYS_MEMFD_CREATE, unix.SYS_MEMFD_SECRET, unix.SYS_SHMGET, unix.SYS_MSGGET, unix.SYS_SEMGET, // memory that is no process's
	unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY, unix.SYS_KEYCTL, // the node's key rings
	unix.SYS_IO_URING_SETUP, // calls that no filter sees
}

// filterCalls hides the absent calls, and the sockets to a virtual machine's
// host, which a network namespace does not cut off.
func filterCalls() error {
	native, known := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	if !known {
		return fmt.Errorf("there is no filter for %s", runtime.GOARCH)
	}
	const number, architecture, firstArgument = 0, 4, 16 // offsets in struct seccomp_data
	const x32 = 1 << 30                                  // other ways of calling have other numbers
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	skip := func(test uint16, value uint32, ifSo, ifNot uint8) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | test, K: value, Jt: ifSo, Jf: ifNot}
	}
	refuse := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}
	steps := []unix.SockFilter{load(architecture), skip(unix.BPF_JEQ, native, 1, 0), refuse, load(number), skip(unix.BPF_JGE, x32, 0, 1), refuse}
	for _, call := range absentCalls {
		steps = append(steps, skip(unix.BPF_JEQ, call, 0, 1), refuse)
	}
	steps = append(steps, skip(unix.BPF_JEQ, unix.SYS_SOCKET, 0, 3), load(firstArgument), skip(unix.BPF_JEQ, unix.AF_VSOCK, 0, 1), refuse,
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	program := &unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errno
	}
	return nil
}
