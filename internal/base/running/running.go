// Package running starts this process's own program again, as a child.
package running

import (
	"context"
	"os"
	"os/exec"
)

// Program stays the running one when an upgrade replaces or removes its file. Without /proc, it is that file.
func Program() (string, error) {
	const self = "/proc/self/exe"
	if _, err := os.Stat(self); err == nil {
		return self, nil
	}
	return os.Executable()
}

// Child is a command that runs Program with just the given environment. This process's own may hold secrets,
// and settings such as HTTP_PROXY that a library in the child would obey.
func Child(ctx context.Context, env ...string) *exec.Cmd {
	program, err := Program()
	cmd := exec.CommandContext(ctx, program)
	if err != nil {
		cmd.Err = err // which Start returns
	}
	cmd.Env = append([]string{}, env...) // nil would inherit
	return cmd
}
