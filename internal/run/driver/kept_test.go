package driver

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestAJobThatStartsAgainAfterItsPinWasFinalKeepsWhatItHadPinnedOrFails(t *testing.T) {
	dropFrom := func(table string) func(context.Context, *ledger.Ledger) error {
		return func(ctx context.Context, book *ledger.Ledger) error {
			_, err := book.DropAsOf(ctx, table, tabledb.Selection{Partition: "p=1"}, 0)
			return err
		}
	}
	dropColumn := func(ctx context.Context, book *ledger.Ledger) error { return book.DropColumn(ctx, "t", "v", 0) }
	for name, c := range map[string]struct {
		sql       string
		meanwhile func(context.Context, *ledger.Ledger) error
		want      string
	}{
		"rows of the table that it starts again for": {"FROM t, u", dropFrom("t"), "refused"},
		"rows that it does not read":                 {"FROM t, u WHERE t.p > 1", dropFrom("t"), "2 and 2 loads"},
		"rows of another table":                      {"FROM t, u", dropFrom("u"), "3 and 2 loads"},
		"another table, whole": {"FROM t, u", func(ctx context.Context, book *ledger.Ledger) error {
			_, err := book.DropAsOf(ctx, "u", tabledb.Selection{}, 0)
			return err
		}, "3 and 2 loads"},
		"a column":                       {"FROM t, u", dropColumn, "refused"},
		"a column that it does not read": {"SELECT t.p FROM t, u", dropColumn, "3 and 2 loads"},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newNight(t), t.Context()
			j, first := n.run(c.sql)
			sure(0, n.Ledger.Hear(ctx, j.Attempt, j.Epoch, ledger.Answers{}, true))
			n.publishing(func() { sure(0, c.meanwhile(ctx, n.Ledger)) })
			n.load("t", "p=3")
			j = sure(n.Ledger.StartOver(ctx, j.Attempt, j.Epoch, ledger.Restart{Outdated: []string{"t"}}))
			for _, table := range first {
				if fate := sure(n.Ledger.Fate(ctx, table.Loads[0].ID)); fate.Life == ledger.Dead {
					t.Errorf("the rows of %s may be deleted while the job waits", table.Name)
				}
			}
			g := &gate{attempt: &attempt{term: n.term, record: j}, listed: listings{}}
			tables, err := g.pinned(ctx)
			if g.running.Asking {
				t.Error("it may drop its input, though it has been reported as running")
			}
			got := "refused"
			if !errors.As(err, new(refusal)) {
				got = fmt.Sprintf("%d and %d loads", len(sure(tables, err)[0].Loads), len(tables[1].Loads))
			}
			if got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}
