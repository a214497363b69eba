// Package spark_test runs the translator's Python tests against a real cluster.
package spark_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"braid/client"
	"braid/internal/lab/labtest"
)

func TestTranslatedQueriesGiveSparksRows(t *testing.T) {
	python := labtest.Python(t, "sqlglot", "adbc_driver_flightsql", "pyarrow")
	c := labtest.Start(t, labtest.Sites(2, 1))
	here, err := os.Getwd()
	c.Must(err)
	cmd := exec.CommandContext(t.Context(), labtest.Program(t), "env", "--", python, "-B", "-m", "unittest", "discover", "-s", "tests")
	cmd.Env = slices.Concat(os.Environ(), labtest.Env, []string{
		client.ProfileEnv + "=" + c.Profile("a"), "PYTHONPATH=" + here, "PATH=" + filepath.Dir(labtest.Program(t)) + string(os.PathListSeparator) + os.Getenv("PATH"),
	})
	if printed, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, printed)
	}
}
