package client

import (
	"os"
	"strings"
	"testing"

	"braid/api"
)

// M1221. The folder that such a URL would name is there, as an earlier mistake leaves it.
func TestAURLIsNotTakenForALocalPath(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.MkdirAll("gs:/bucket", 0o777); err != nil {
		t.Fatal(err)
	}
	c, out := new(Client), &api.Output{Job: new(api.Job)}
	_, backup := c.Backup(t.Context(), "gs://bucket/backup")
	for name, err := range map[string]error{
		"Save": c.Save(t.Context(), out, "gs://bucket/out"), "SavePart": c.SavePart(t.Context(), out, 0, "gs://bucket/part"), "Backup": backup,
	} {
		if err == nil || !strings.Contains(err.Error(), "scheme gs:") {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if written, err := os.ReadDir("gs:/bucket"); err != nil || len(written) > 0 {
		t.Errorf("the local folder has %v: %v", written, err)
	}
	if err := c.Save(t.Context(), out, "./gs:/bucket/out"); err != nil {
		t.Errorf("a local path with a colon was refused: %v", err)
	}
}
