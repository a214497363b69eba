package host

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const fakeProc = "BRAID_TEST_FAKE_PROC"

// TestMain is also the child that sees a folder of plain files as /proc, in a mount namespace of its own.
func TestMain(m *testing.M) {
	dir := os.Getenv(fakeProc)
	if dir == "" {
		os.Exit(m.Run())
	}
	if err := syscall.Mount(dir, "/proc", "", syscall.MS_BIND, ""); err != nil {
		fmt.Print("no mount: ", err)
		return
	}
	limit, err := Memory()
	fmt.Print(limit, " ", err != nil)
}

func TestMemoryIsTheLeastOfTheMachineAndItsCgroups(t *testing.T) {
	var info syscall.Sysinfo_t
	if err := syscall.Sysinfo(&info); err != nil {
		t.Fatal(err)
	}
	machine := int64(info.Totalram) * int64(info.Unit)
	const unlimited = "9223372036854771712"
	type files map[string]string
	for name, c := range map[string]struct {
		v1      bool
		files   files
		want    int64
		unknown bool
	}{
		"v2, its own group":       {files: files{"pod/node/memory.max": "1000", "pod/memory.max": "2000"}, want: 1000},
		"v2, an ancestor":         {files: files{"pod/node/memory.max": "max", "pod/memory.max": "2000"}, want: 2000},
		"v2, no limit":            {files: files{"pod/node/memory.max": "max"}, want: machine},
		"v2, above the machine's": {files: files{"pod/node/memory.max": fmt.Sprint(2 * machine)}, want: machine},
		"v2, unreadable":          {files: files{"pod/node/memory.max": "lots"}, want: machine, unknown: true},
		"v1, its own group":       {v1: true, files: files{"pod/node/memory.limit_in_bytes": "1000"}, want: 1000},
		"v1, no limit":            {v1: true, files: files{"pod/node/memory.limit_in_bytes": unlimited}, want: machine},
		"v1, an ancestor": {
			v1: true, files: files{"pod/node/memory.limit_in_bytes": unlimited, "pod/node/memory.stat": "hierarchical_memory_limit 2000"}, want: 2000,
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, group, mount := t.TempDir(), "0::/pod/node", "cgroup2 cgroup2 rw"
			if c.v1 {
				group, mount = "4:memory:/pod/node", "cgroup cgroup rw,memory"
			}
			c.files["self/cgroup"], c.files["self/mountinfo"] = group, "36 27 0:32 / /proc rw - "+mount
			for path, text := range c.files {
				path = filepath.Join(dir, path)
				if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
					t.Fatal(err)
				}
				if err := os.WriteFile(path, []byte(text+"\n"), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			if got, want := memoryUnder(t, dir), fmt.Sprint(c.want, " ", c.unknown); got != want {
				t.Errorf("the limit, and whether there was an error: got %s, want %s", got, want)
			}
		})
	}
}

func memoryUnder(t *testing.T, proc string) string {
	var said strings.Builder
	child := exec.Command(os.Args[0])
	child.Env, child.Stdout = append(os.Environ(), fakeProc+"="+proc), &said
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := child.Start(); err != nil {
		t.Skipf("this user can make no namespace: %v", err)
	}
	if err := child.Wait(); err != nil {
		t.Fatal(err)
	}
	if strings.HasPrefix(said.String(), "no mount") {
		t.Skip(said.String())
	}
	return said.String()
}
