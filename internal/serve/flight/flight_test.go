package flight_test

import (
	"fmt"
	"net"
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
		return asUser(t, c, python, "-B", "testdata/with_adbc.py", part)
	}
	for _, part := range []string{"frames", "types", "settings", "rights", "errors", "writes", "parameters"} {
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

// asUser runs a client at site c, under `braid env`.
func asUser(t *testing.T, c *labtest.Cluster, command ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.Context(), labtest.Program(t), append([]string{"env", "--"}, command...)...)
	path := filepath.Dir(labtest.Program(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
	cmd.Env = append(append(os.Environ(), labtest.Env...), "PATH="+path, client.ProfileEnv+"="+c.Profile("c"))
	return cmd
}

// TestJDBC checks the cluster's certificate as the manual says: by a file of hosts that gives a node the name in it.
func TestJDBC(t *testing.T) {
	java, driver := labtest.Tool(t, "java"), labtest.Tool(t, "flight-sql-jdbc-driver.jar")
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "crates", "FROM (VALUES ('kiel', 1::BIGINT, DATE '2027-01-04'), ('riga', 4, '2027-01-05')) t(port, kg, day)")
	c.Load("b", "crates", "SELECT 'kiel' AS port, 2::BIGINT AS kg, DATE '2027-01-05' AS day")
	profile, err := client.ReadProfile(c.Profile("c"))
	c.Must(err)
	host, _, err := net.SplitHostPort(profile.Addresses[0])
	c.Must(err)
	hosts := filepath.Join(t.TempDir(), "hosts")
	c.Must(os.WriteFile(hosts, []byte(host+" braid\n"), 0o644))
	cmd := asUser(t, c, java, "--add-opens=java.base/java.nio=ALL-UNNAMED", "-Djdk.net.hosts.file="+hosts, "-Duser.timezone=UTC", "-cp", driver, "testdata/WithJdbc.java")
	if printed, err := cmd.CombinedOutput(); err != nil || !strings.HasSuffix(string(printed), "ok\n") {
		t.Errorf("%v\n%s", err, printed)
	}
}
