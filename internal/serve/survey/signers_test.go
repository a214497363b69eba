package survey

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
)

func TestTheDoctorFailsOnceEverySignerHasBeenRemoved(t *testing.T) {
	findings := Picture{LostSigners: []piece.Node{"a/1"}}.Findings()
	if !slices.ContainsFunc(findings, func(f Finding) bool {
		return f.Level == Failure && strings.Contains(f.Text, "a/1") && strings.Contains(f.Advice, "authority.key")
	}) {
		t.Errorf("it finds only %v", findings)
	}
}
