package pgwire

import (
	"testing"

	"braid/internal/kernel"
)

func TestAClientIsToldThatItsQueryRanOutOfMemory(t *testing.T) {
	got := errorResponse(&kernel.Breakdown{How: "ran out of memory"})
	if got.Code != "54000" || got.Message != "the node ran out of memory on this query; simplify it" {
		t.Errorf("got %+v", got)
	}
}
