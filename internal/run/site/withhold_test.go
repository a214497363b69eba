package site

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/plan"
	"braid/internal/source/lake"
	"braid/internal/storage/store"
)

func TestAnErrorThatMayQuoteARestrictedRowStaysOnItsNode(t *testing.T) {
	restricted := &piece.Stage{Reads: piece.Region{Tables: []string{"t"}, Sites: []piece.Site{"a", "b"}}}
	for err, begins := range map[error]string{
		&kernel.Error{Class: kernel.Query, Text: "Conversion Error: secret"}: "Conversion Error: its text",
		&kernel.Error{Class: kernel.Crash, Text: "secret Error: exit 1"}:     "a task failed",
		&plan.Refusal{Reason: "secret"}:                                      "a task failed",
		fmt.Errorf("%w: secret", lake.ErrDamaged):                            "a task failed",
		store.ErrFull: store.ErrFull.Error(),
	} {
		if text := reportable(err, restricted, "a/0"); !strings.HasPrefix(text, begins) || strings.Contains(text, "secret") {
			t.Errorf("%q is reported as %q", err, text)
		}
		if text := reportable(err, new(piece.Stage), "a/0"); text != err.Error() {
			t.Errorf("without a rule, %q is reported as %q", err, text)
		}
	}
}
