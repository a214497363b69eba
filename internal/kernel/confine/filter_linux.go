package confine

import (
	"errors"
	"slices"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
	docker "github.com/moby/profiles/seccomp"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
)

// withheld are calls that Docker allows, and that would get round the patrol or the filter.
var withheld = []string{
	"memfd_create", "memfd_secret", "shmget", "msgget", "semget", // memory that is no process's
	"ptrace", // see filterCalls
}

// families are the sockets that a network namespace confines. It does not cut off a virtual machine's host, for one.
var families = []uint64{unix.AF_UNIX, unix.AF_INET, unix.AF_INET6, unix.AF_NETLINK}

// filterCalls allows the system calls that Docker allows a container without capabilities, less
// the withheld. That list is what most software is tested against, and others keep it up to date.
//
// Any other call must fail with ENOSYS, since runtimes then fall back on an older one, and the library's
// own refusal is EPERM. So the filter hands those calls to a tracer. Ours does not ask for them (traceOptions),
// and the kernel then says ENOSYS.
func filterCalls() error {
	if err := refuseSharedMemory(); err != nil {
		return err
	}
	native, archErr := arch.GetInfo("")
	profile, err := docker.GetDefaultProfile(&specs.Spec{Process: &specs.Process{Capabilities: new(specs.LinuxCapabilities)}})
	if err := errors.Join(archErr, err); err != nil {
		return err
	}
	// Docker's conditions on clone forbid new namespaces, which enterRoot has done already.
	allowed := seccomp.SyscallGroup{Action: seccomp.ActionAllow, Names: []string{"clone"}}
	for _, rule := range profile.Syscalls {
		for _, name := range rule.Names {
			_, exists := native.SyscallNames[name]
			if exists && rule.Action == specs.ActAllow && len(rule.Args) == 0 && !slices.Contains(withheld, name) && !slices.Contains(allowed.Names, name) {
				allowed.Names = append(allowed.Names, name)
			}
		}
	}
	// Only one call may have conditions, and it must come last: after a condition that fails,
	// the library's code would compare the next call's number with the argument.
	for _, family := range families {
		allowed.NamesWithCondtions = append(allowed.NamesWithCondtions,
			seccomp.NameWithConditions{Name: "socket", Conditions: seccomp.ArgumentConditions{{Operation: seccomp.Equal, Value: family}}})
	}
	return seccomp.LoadFilter(seccomp.Filter{Policy: seccomp.Policy{DefaultAction: seccomp.ActionTrace, Syscalls: []seccomp.SyscallGroup{allowed}}})
}

// refuseSharedMemory fails a mapping that is both shared and anonymous. Its pages last while any one of them
// is mapped, and the rest are then in no process's size. Processes can share a file in /dev/shm, which has a limit.
// This is a filter of its own, since each can have conditions on only one call.
func refuseSharedMemory() error {
	const flags = 3 // the place of that argument
	mapping := seccomp.NameWithConditions{Name: "mmap", Conditions: seccomp.ArgumentConditions{
		{Argument: flags, Operation: seccomp.BitsSet, Value: unix.MAP_SHARED}, {Argument: flags, Operation: seccomp.BitsSet, Value: unix.MAP_ANONYMOUS},
	}}
	refused := seccomp.SyscallGroup{Action: seccomp.ActionTrace, NamesWithCondtions: []seccomp.NameWithConditions{mapping}}
	return seccomp.LoadFilter(seccomp.Filter{Policy: seccomp.Policy{DefaultAction: seccomp.ActionAllow, Syscalls: []seccomp.SyscallGroup{refused}}})
}
