package membership

// This file has an heir's writes to the ledger. Each load moves by itself, but those of one table that are ready at the same
// time share a write. See journal/drain-batches.md.

import (
	"context"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

const (
	// expectLimit allows for a turn behind every other load that is under way, each of another table.
	expectLimit = 5 * time.Minute
	// A load of more bytes than largestInBatch is committed alone, so that no other waits while it is read back.
	largestInBatch = 16 << 20
)

// An intake begins and commits the moves that come to this node's site.
type intake struct {
	mesh    *mesh.Mesh
	ledger  *ledger.Ledger
	begins  *batcher[string, piece.Owner]
	commits *batcher[arrival, bool]
}

// An arrival is a load whose splits the lead believes to be on enough nodes.
type arrival struct {
	ledger.Handover
	splits []piece.Split
	byNode map[piece.Node][]store.Hold
	need   int // copies of each split
}

func newIntake(m *mesh.Mesh, l *ledger.Ledger) *intake {
	in := &intake{mesh: m, ledger: l}
	in.begins, in.commits = newBatcher(in.beginAll), newBatcher(in.commitAll)
	return in
}

// askToExpect has the heir open a load for a move. A draining site has no member of the ledger, so each of its own reads would cross a link.
func askToExpect(ctx context.Context, m *mesh.Mesh, heir piece.Site, table string) (piece.Owner, error) {
	owner, err := callHeir[string, piece.Owner](ctx, m, heir, expectMethod, table, expectLimit)
	if err != nil {
		return "", err
	}
	return *owner, nil
}

// expect needs no warrant, since an open load has no rows and no signature.
func (in *intake) expect(ctx context.Context, table *string) (*piece.Owner, error) {
	if from := mesh.Caller(ctx).Site(); in.mesh.SiteStanding(from) != mesh.Draining {
		return nil, refuse("site %s is not draining", from)
	}
	owner, err := in.begins.do(ctx, *table, *table)
	return &owner, err
}

// beginAll is given one table's name once for each load.
func (in *intake) beginAll(ctx context.Context, tables []string) []result[piece.Owner] {
	owners, err := tabledb.BeginMoves(ctx, &in.ledger.TableDB, tables[0], in.mesh.Self(), len(tables))
	results := slices.Repeat([]result[piece.Owner]{{err: err}}, len(tables))
	for i, owner := range owners {
		results[i].value = owner
	}
	return results
}

// commit commits a move, unless too few nodes vouch for one of its splits.
func (in *intake) commit(ctx context.Context, a arrival) (moved bool, err error) {
	if a.From.Sum().Bytes > largestInBatch {
		return in.commits.do(ctx, string(a.To), a)
	}
	return in.commits.do(ctx, tabledb.TableOfLoad(a.From.ID), a)
}

// commitAll has the copies read only now that the batch has its turn, so that the nodes' word is fresh at the write.
func (in *intake) commitAll(ctx context.Context, arrivals []arrival) []result[bool] {
	results := make([]result[bool], len(arrivals))
	var reading sync.WaitGroup
	for i, a := range arrivals {
		reading.Go(func() {
			copies, err := countVouched(ctx, in.mesh, a.byNode)
			short := slices.ContainsFunc(a.splits, func(s piece.Split) bool { return copies[s.Hash] < a.need })
			results[i] = result[bool]{err == nil && !short, err}
		})
	}
	reading.Wait()
	var sound []ledger.Handover
	var places []int
	for i, a := range arrivals {
		if results[i].value {
			sound, places = append(sound, a.Handover), append(places, i)
		}
	}
	for i, err := range in.ledger.CommitMoves(ctx, sound) {
		results[places[i]] = result[bool]{err == nil, err}
	}
	return results
}
