package ledger_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// M5601.
func TestAReadThatRunsOutOfTimeBlamesTheVotersOnlyIfTheyHaveNotAnswered(t *testing.T) {
	f := setUp(t)
	for _, c := range []struct {
		reads bool
		cause error
		want  string
	}{
		{true, context.Canceled, "may be overloaded"},
		{false, context.Canceled, "most of its voters must be up"},
		{true, core.ErrUnavailable, "most of its voters must be up"},
	} {
		ctx, cancel := context.WithCancel(f.ctx)
		_, err := kv.View(ctx, f.Log.Log.Store, func(t *kv.Txn) (bool, error) {
			if c.reads {
				ok(t.Peek("key"))
			}
			cancel()
			return false, kv.Unanswered{Err: c.cause}
		})
		if cancel(); !errors.Is(err, core.ErrUnavailable) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
