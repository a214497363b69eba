package lake

// A Delta commit records no length, so one that is cut at the end of a line is still valid. This file finds such a cut
// by the counts that writers keep: those in a commit's own commitInfo, which comes first, and the version's checksum file.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"braid/internal/source/origin"
)

// These are the names under which Spark and delta-rs count a commit's actions, for its various operations.
var (
	writtenFiles = []string{"numFiles"}
	writtenRows  = []string{"numOutputRows"}
	addedFiles   = []string{"numAddedFiles", "numTargetFilesAdded", "numRestoredFiles", "numFilesAdded", "numRestoredFile", "num_added_files", "num_target_files_added"}
	removedFiles = []string{"numRemovedFiles", "numTargetFilesRemoved", "numFilesRemoved", "numRemovedFile", "num_removed_files", "num_target_files_removed"}
	addedVectors = []string{"numDeletionVectorsAdded", "numTargetDeletionVectorsAdded"}
)

// A tally is what a commit has, and what it says that it has.
type tally struct {
	adds, rows, vectors, feeds, removes int64

	Operation        string
	OperationMetrics map[string]json.RawMessage
}

func tallyOf(commit []action) (t tally) {
	for _, a := range commit {
		_ = json.Unmarshal(a.CommitInfo, &t) // if it is absent or has another form, it claims nothing
		switch {
		case a.Add != nil:
			var stats struct{ NumRecords int64 }
			_ = json.Unmarshal([]byte(a.Add.Stats), &stats) // without them, the files decide
			if t.adds, t.rows = t.adds+1, t.rows+stats.NumRecords; a.Add.DeletionVector != nil {
				t.vectors++
			}
		case a.Remove != nil:
			t.removes++
		case a.CDC != nil:
			t.feeds++
		}
	}
	return t
}

func (t tally) claimed(names []string) (count int64) {
	for _, name := range names {
		n, _ := strconv.ParseInt(strings.Trim(string(t.OperationMetrics[name]), `"`), 10, 64)
		count = max(count, n)
	}
	return count
}

// checkWhole refuses a commit that has fewer actions than it counts.
func checkWhole(name string, commit []action) error {
	t := tallyOf(commit)
	short := func(does string, has, want int64) error {
		return fmt.Errorf("%s is cut short or is still being written: it %s %d of the %d files that it counts; restore it or, if it is whole, make a checkpoint", name, does, has, want)
	}
	// Some versions of delta-rs count the files of the change feed among those that they add.
	plain := t.adds + t.feeds
	if !strings.EqualFold(t.Operation, "RESTORE") { // otherwise a file with a vector is an old one, and is counted apart
		plain -= t.vectors
	}
	switch {
	case t.removes < t.claimed(removedFiles):
		return short("removes", t.removes, t.claimed(removedFiles))
	case t.vectors < t.claimed(addedVectors):
		return short("deletes rows from", t.vectors, t.claimed(addedVectors))
	case plain < t.claimed(addedFiles):
		return short("adds", plain, t.claimed(addedFiles))
	case t.adds < t.claimed(writtenFiles) && t.rows < t.claimed(writtenRows): // Spark also counts the empty files that it leaves out
		return short("adds", t.adds, t.claimed(writtenFiles))
	}
	return nil
}

// totals are of all the files of a version.
type totals struct {
	Files int64 `json:"numFiles"`
	Bytes int64 `json:"tableSizeBytes"`
}

// checkTotals compares what a replay found with the version's checksum file, if its writer made one, as Spark does.
// That also shows a cut in a commit without counts, or in a checkpoint. The file is optional, so one that is no JSON is passed over.
func (l *deltaLog) checkTotals(ctx context.Context, found totals) error {
	name := fmt.Sprintf("%020d.crc", l.version)
	if !slices.ContainsFunc(l.entries, func(e origin.Entry) bool { return e.Name == name && e.Size <= mostAction }) {
		return nil
	}
	name = l.folder() + "/" + name
	data, err := l.fetch(ctx, name, &allowance{of: "a checksum file; remove it", limit: mostAction})
	want := found
	if err != nil || json.Unmarshal(data, &want) != nil || want == found {
		return err
	}
	return fmt.Errorf("the log of %s %w: it gives %d files of %d bytes, and %s counts %d of %d; restore the commit or checkpoint that is cut short, or remove that file if it is the wrong one",
		l.location, ErrDamaged, found.Files, found.Bytes, name, want.Files, want.Bytes)
}
