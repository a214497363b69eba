package labtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Tool returns the path of a program, or of another file that .ci/tools puts in a folder of
// the PATH. Without it the test is skipped, or fails if $BRAID_NEED_TOOLS is set, as it is in CI.
func Tool(t testing.TB, name string) string {
	t.Helper()
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		if path := filepath.Join(dir, name); isFile(path) {
			return path
		}
	}
	lacks(t, name)
	return ""
}

// Python is Tool for an interpreter that has the modules.
func Python(t testing.TB, modules ...string) string {
	t.Helper()
	const script = "import sys, importlib.util; assert all(map(importlib.util.find_spec, sys.argv[1:])); print(sys.executable, end='')"
	path, err := exec.Command("python3", append([]string{"-c", script}, modules...)...).Output()
	if err != nil {
		lacks(t, "python3 with "+strings.Join(modules, ", "))
	}
	return string(path)
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.IsDir()
}

func lacks(t testing.TB, tool string) {
	t.Helper()
	stop := t.Skipf
	if os.Getenv("BRAID_NEED_TOOLS") != "" {
		stop = t.Fatalf
	}
	stop("%s is not installed; run .ci/tools, and set PATH as .ci/run does", tool)
}

// UV gives the variables with which uv installs the pinned wheels, and asks no package index.
func UV(t testing.TB) []string {
	t.Helper()
	Tool(t, "uv")
	return []string{"UV_OFFLINE=1", "UV_NO_CONFIG=1", "UV_FIND_LINKS=" + filepath.Dir(Tool(t, "wheels/pinned.txt")), "UV_CACHE_DIR=" + t.TempDir()}
}
