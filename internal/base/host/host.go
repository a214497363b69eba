// Package host tells of the machine that this process runs on.
package host

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Memory is the most bytes that this process and its children can have: the machine's, or the least limit of its cgroup and of
// those above it. The error says why a cgroup's limit is not known, and the result is then the machine's.
func Memory() (int64, error) {
	machine, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the size of the machine's memory: %w", err)
	}
	switch group, err := memlimit.FromCgroup(); {
	case err == nil:
		return int64(min(machine, group)), nil
	case errors.Is(err, memlimit.ErrNoLimit), errors.Is(err, memlimit.ErrNoCgroup), errors.Is(err, memlimit.ErrCgroupsNotSupported):
		return int64(machine), nil
	default:
		return int64(machine), fmt.Errorf("read the cgroup's limit on memory: %w", err)
	}
}

// BootID is the same for all processes under one running kernel, whatever their containers. It is empty if it cannot be read.
func BootID() string {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(text))
}
