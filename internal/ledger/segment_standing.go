package ledger

// This file finds the statements whose work still stands in a SQL table, so that those can be told to be stale.
//
// Having files does not show that. A compaction or an UPDATE moves a statement's rows to other files, and a statement that found no rows has none.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A pastWrite is a statement that has taken effect.
type pastWrite struct {
	writeSet
	job Job
}

// Standing lists the statements on some tables that no later one has overwritten or done again. It
// knows of those that are in the job history, and that their table remembers (keptWriteSets).
// readsClock says whether some SQL may mean other rows on another day.
func (s Segments) Standing(ctx context.Context, tables []tabledb.JobID, readsClock func(sql string) bool) ([]Job, error) {
	return view(ctx, s.l, func(t *txn) (standing []Job, _ error) {
		defined, err := t.Ledger.defined.read(t)
		if err != nil || len(tables) == 0 {
			return nil, err
		}
		unnamed, err := t.Keys(namedPrefixOf(""))
		if err != nil {
			return nil, err
		}
		ids := map[int64]tabledb.JobID{}
		for i, id := range idsOf(unnamed.Kvs) {
			ids[unnamed.Kvs[i].CreateRevision] = id
		}
		for _, table := range tables {
			if _, isDefined := defined.Tables[table]; !isDefined {
				continue
			}
			writes, err := pastWrites(t, table, ids)
			if err != nil {
				return nil, err
			}
			standing = append(standing, standingAmong(writes, readsClock)...)
		}
		return standing, nil
	})
}

// pastWrites lists a table's in the order in which they took effect. It is given the job of each Seq.
func pastWrites(t *txn, table tabledb.JobID, ids map[int64]tabledb.JobID) (writes []pastWrite, _ error) {
	stored, err := t.List(writeSetPrefix(table))
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(stored, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	var wanted []tabledb.JobID
	sets := map[tabledb.JobID]writeSet{}
	for _, record := range stored {
		var set writeSet
		if err := kv.Decode(record.Value, &set); err != nil {
			return nil, err
		} else if id, known := ids[set.Seq]; known {
			wanted, sets[id] = append(wanted, id), set
		}
	}
	jobs, err := t.jobsByID(wanted)
	for _, j := range jobs {
		writes = append(writes, pastWrite{sets[j.ID], j})
	}
	return writes, err
}

func standingAmong(oldestFirst []pastWrite, readsClock func(string) bool) (standing []Job) {
	var cleared selectors
	later := map[piece.ID][]Job{}
	for _, w := range slices.Backward(oldestFirst) {
		query := parseWrite(w.job.Spec).query
		isRepeat := func(other Job) bool {
			return other.Night == w.job.Night && (other.Night != "" || maps.Equal(other.Inputs, w.job.Inputs) && !readsClock(other.Query()))
		}
		if len(tabledb.Except(w.reach(), cleared.selects)) > 0 && !slices.ContainsFunc(later[query], isRepeat) {
			standing = append(standing, w.job)
		}
		isAbridged := func(name string) bool {
			terms, _ := termsOf(name)
			return len(terms) < len(w.job.PartitionBy())
		}
		cleared.add(1, clearedBy(w.job.Spec, tabledb.Except(w.Replaced, isAbridged)))
		later[query] = append(later[query], w.job)
	}
	return standing
}

// reach selects the partitions that a statement has named or changed. One that has done neither may have been meant for any.
func (w pastWrite) reach() []string {
	if changed := unionOf(w.Added, w.Replaced); w.job.Does(OverwriteNamed) {
		return w.Replaced
	} else if len(changed) > 0 {
		return changed
	}
	return everywhere
}
