package chaos

import (
	"errors"
	"path/filepath"
	"testing"

	"braid/internal/lab/labtest"
	"braid/internal/lab/network"
)

func TestOneSeed(t *testing.T) {
	o := Options{Seed: 2, Faults: 10, Program: labtest.Program(t), Out: t.ArtifactDir(), Patience: labtest.Patience}
	defer labtest.ReviewLogs(t, filepath.Join(o.Out, "logs"))
	summary, err := Run(t.Context(), o)
	if errors.Is(err, network.ErrNotPermitted) {
		t.Skip(err)
	}
	if t.Logf("%+v", summary); err != nil || summary.Outputs == 0 || summary.Statements == 0 || len(summary.Mistakes) == 0 || summary.RacesLost == 0 || summary.Recoveries == 0 {
		t.Fatal(err)
	}
}
