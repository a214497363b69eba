package lake

// This file commits a snapshot exactly once.
//
// The commit also sets a property of the table that names the job, and asserts that the main branch is where it was when
// the table was seen to lack that property. The catalog applies all of a commit or none. So of any number of tries, even
// of those still on their way, at most one is applied. A property outlasts its snapshot, which a summary would not.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/apache/iceberg-go"

	"braid/internal/base/ctxtime"
	"braid/internal/source/origin"
)

const (
	// A job's property is braid.job.MILLISECONDS.ID, by the time of its submission.
	// Its value is like "append 123 2", with the snapshot and the Version, which is zero if it is left out.
	jobProperty = "braid.job."
	// mostJobs bounds those properties. Beyond it the earliest goes, and forgottenProperty has its time.
	mostJobs          = 1000
	forgottenProperty = "braid.jobs-forgotten-through"
	// partialMark is in the summary of a snapshot that adds a partial output. It is also a property of the table, since
	// later snapshots have those rows too, until a whole output replaces them.
	partialMark = "braid.partial"
	// The pauses between commitTries double from firstPause, and come to about 20 s.
	commitTries = 10
	firstPause  = 50 * time.Millisecond
)

func (w *Write) property() string {
	return fmt.Sprintf("%s%013d.%s", jobProperty, w.Submitted.UnixMilli(), w.Job)
}

func (w *Write) operation() string {
	if w.Replace {
		return "overwrite"
	}
	return "append"
}

// recorded gives the snapshot that has done this write, or zero. An output that was appended may still replace the table.
func (w *Write) recorded(t *target) (int64, error) {
	value, found := t.Properties[w.property()]
	if forgotten := t.Properties[forgottenProperty]; !found && w.property() <= jobProperty+forgotten {
		return 0, fmt.Errorf("the table remembers only the last %d jobs that were written to it, and this one is older, "+
			"so braid cannot tell whether it has the rows; if it does not, submit the job again and write that one", mostJobs)
	}
	if !found {
		return 0, nil
	}
	var operation string
	var snapshot, version int64
	switch _, err := fmt.Sscan(value+" 0", &operation, &snapshot, &version); {
	case err != nil || snapshot == 0:
		return 0, fmt.Errorf("the table's property %s is %q, which braid did not write; remove it if the table lacks the job's rows", w.property(), value)
	case version > w.Version:
		return 0, errors.New("it already has a later version of this SQL table; run `braid get` with the SQL table's name to write its present rows")
	case version < w.Version && !w.Replace:
		return 0, errors.New("it has an earlier version of this SQL table, whose rows an append would repeat; " +
			"pass --replace, or submit a query for the new rows and write that job")
	case version < w.Version, w.Replace && operation == "append":
		return 0, nil
	}
	return snapshot, nil
}

// record gives the updates that make the table remember this write.
func (w *Write) record(t *target, snapshot int64) []map[string]any {
	set := map[string]string{w.property(): fmt.Sprint(w.operation(), " ", snapshot, " ", w.Version)}
	updates := []map[string]any{{"action": "set-properties", "updates": set}}
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(t.Properties)), func(key string) bool { return !strings.HasPrefix(key, jobProperty) || key == w.property() })
	removals := others[:max(0, len(others)+1-mostJobs)]
	if len(removals) > 0 {
		set[forgottenProperty] = max(t.Properties[forgottenProperty], strings.TrimPrefix(removals[len(removals)-1], jobProperty))
	}
	if w.Partial != "" {
		set[partialMark] = "job " + w.Job + ": " + w.Partial
	} else if w.Replace && t.Properties[partialMark] != "" {
		removals = append(removals, partialMark)
	}
	if len(removals) > 0 {
		updates = append(updates, map[string]any{"action": "remove-properties", "removals": removals})
	}
	return updates
}

// commit adds data files that were written for the table as it first was.
func (w *Write) commit(ctx context.Context, first *target, added []iceberg.DataFile) (Written, error) {
	id := 1 + rand.Int64N(math.MaxInt64)
	var unsettled error
	for try := 0; ; try++ {
		t, err := w.load(ctx)
		if err != nil {
			return Written{}, errors.Join(unsettled, err)
		}
		if snapshot, err := w.recorded(t); snapshot != 0 || err != nil {
			return Written{Snapshot: snapshot, Before: snapshot != id}, err
		} else if try == commitTries {
			return Written{}, unsettled
		}
		if t.UUID != first.UUID || t.present.ID != first.present.ID || t.spec.ID() != first.spec.ID() {
			return Written{}, errors.New("the table was made again, or its schema or partitions changed, during the write; run the same command again")
		}
		if unsettled = w.tryCommit(ctx, t, id, added); !errors.Is(unsettled, origin.ErrUnsettled) {
			return Written{Snapshot: id}, unsettled
		}
		if pause := firstPause << try; !ctxtime.Sleep(ctx, pause/4+rand.N(pause/4)) {
			return Written{}, cmp.Or(ctx.Err(), unsettled)
		}
	}
}

func (w *Write) tryCommit(ctx context.Context, t *target, id int64, added []iceberg.DataFile) error {
	s := newSnapshot{Write: w, table: t, id: id, added: added}
	list, err := s.putManifests(ctx)
	if err != nil {
		return err
	}
	snapshot := map[string]any{
		"snapshot-id": id, "sequence-number": t.lastSequence + 1, "timestamp-ms": time.Now().UnixMilli(),
		"manifest-list": list, "summary": s.summary(), "schema-id": t.present.ID,
	}
	if t.parent != nil {
		snapshot["parent-snapshot-id"] = t.parent.ID
	}
	return w.Catalog.Commit(ctx, []map[string]any{
		{"type": "assert-table-uuid", "uuid": t.UUID},
		{"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": s.parentID()},
		{"type": "assert-current-schema-id", "current-schema-id": t.present.ID},
		{"type": "assert-default-spec-id", "default-spec-id": t.spec.ID()},
	}, append([]map[string]any{
		{"action": "add-snapshot", "snapshot": snapshot},
		t.mainAt(id),
	}, w.record(t, id)...))
}

// mainAt is the update that moves the main branch. It repeats the branch's retention, which would otherwise be lost.
func (t *target) mainAt(id int64) map[string]any {
	update := map[string]any{}
	for key, value := range t.main {
		update[key] = value
	}
	maps.Copy(update, map[string]any{"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": id})
	return update
}
