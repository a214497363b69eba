package labtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"braid/internal/lab/tier"
)

// Program returns the braid binary, built from this tree, with the race
// detector if the test has it. A test that runs it is slow.
func Program(t testing.TB) string {
	t.Helper()
	tier.Slow(t)
	program, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return program
}

var build = sync.OnceValues(func() (string, error) {
	info, _ := debug.ReadBuildInfo()
	return Build(".", "./cmd/braid", fmt.Sprint("-race=", slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})))
})

// Build builds a command of the module in one of the tree's folders. It keeps the
// binary in the tree's .cache, so that only the first of many test processes has to link it.
func Build(module, command string, flags ...string) (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	dir := filepath.Join(root, ".cache", "test"+strings.Join(flags, ""))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	program := filepath.Join(dir, filepath.Base(command))
	args := slices.Concat([]string{"build", "-C", filepath.Join(root, module), "-buildvcs=false", "-o", program}, flags, []string{command})
	if printed, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", command, err, printed)
	}
	return program, nil
}
