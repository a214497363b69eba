package flight_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"braid/client"
	"braid/internal/lab/labtest"
)

// TestADBC runs the real driver. The rows lie at sites a and b, and the client connects at c.
func TestADBC(t *testing.T) {
	python := labtest.Python(t, "adbc_driver_flightsql", "duckdb", "pandas", "polars", "pyarrow")
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "raw", "SELECT range AS n FROM range(0, 1000000, 2)")
	c.Load("b", "raw", "SELECT range AS n FROM range(1, 1000000, 2)")
	day := filepath.Join(t.TempDir(), "day=2027-01-04")
	c.Must(os.Mkdir(day, 0o755))
	c.Must(os.WriteFile(filepath.Join(day, "0.csv"), []byte("kg\n1\n"), 0o644))
	c.Do("a", "load", "pending", day)
	c.Do("a", "declare", "pending", "--sites", "a,b", "--seal-by", "day") // a job on it waits for ever
	node := c.Nodes("c")[0]
	command := func(part string) *exec.Cmd {
		cmd := exec.CommandContext(c.Context(), labtest.Program(t), "env", "--", python, "-B", "testdata/with_adbc.py", part)
		path := filepath.Dir(labtest.Program(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
		cmd.Env = append(append(os.Environ(), labtest.Env...), "PATH="+path, client.ProfileEnv+"="+c.Profile("c"))
		return cmd
	}
	for _, part := range []string{"frames", "types", "settings", "rights", "errors", "writes"} {
		if printed, err := command(part).CombinedOutput(); err != nil || !strings.HasSuffix(string(printed), "ok\n") {
			t.Errorf("%s: %v\n%s", part, err, printed)
		}
	}
	labtest.Eventually(t, func() error {
		if left, _ := filepath.Glob(filepath.Join(node.Data, "tmp", ".braid-get-*")); len(left) > 0 {
			return fmt.Errorf("results have left %v", left)
		}
		return nil
	})

	// The script prints a line when it has its first rows, and reads on when its input ends.
	cmd, complaints := command("interrupted"), new(strings.Builder)
	cmd.Stderr = complaints
	in, err := cmd.StdinPipe()
	c.Must(err)
	out, err := cmd.StdoutPipe()
	c.Must(err)
	c.Must(cmd.Start())
	_, _ = out.Read(make([]byte, 1)) // Wait tells of a failure
	c.Fault("kill: c")
	in.Close()
	if err := cmd.Wait(); err != nil {
		t.Errorf("interrupted: %v\n%s", err, complaints)
	}
}
