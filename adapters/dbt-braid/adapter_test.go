// Package dbt_test runs the adapter's Python tests against a real cluster.
package dbt_test

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"braid/client"
	"braid/internal/lab/labtest"
)

func TestDbtsOwnAdapterTests(t *testing.T) {
	pytest := labtest.Tool(t, "dbt-pytest")
	c := labtest.Start(t, labtest.Sites(3, 1))
	here, err := os.Getwd()
	c.Must(err)
	cmd := exec.CommandContext(t.Context(), labtest.Program(t), "env", "--", pytest, "-q", "-p", "no:cacheprovider", "--rootdir", t.TempDir(), here+"/tests")
	cmd.Dir = t.TempDir()
	cmd.Env = slices.Concat(os.Environ(), labtest.Env, []string{
		client.ProfileEnv + "=" + c.Profile("a"), "BRAID=" + labtest.Program(t), "PYTHONPATH=" + here, "PYTHONDONTWRITEBYTECODE=1", "HOME=" + cmd.Dir,
		"DO_NOT_TRACK=1", "DBT_SEND_ANONYMOUS_USAGE_STATS=false",
	})
	if printed, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, printed)
	}
}
