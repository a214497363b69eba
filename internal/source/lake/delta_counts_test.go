package lake

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/source/origin"
)

// testdata/delta-rs has the commits of a table with a change feed, after writes, a compaction, an overwrite, an update, deletes, a merge and a restore.
func TestARealDeltaCommitThatLosesAFileToACutIsFound(t *testing.T) {
	commits := fromSpark("spark/*/_delta_log/????????????????????.json")
	for _, path := range must(filepath.Glob("testdata/delta-rs/*.json")) {
		commits = append(commits, must(os.ReadFile(path)))
	}
	cuts := 0
	for _, text := range commits {
		var whole []action
		must(0, readActions("commit", strings.NewReader(string(text)), func(a action) error { whole = append(whole, a); return nil }))
		if err := checkWhole("commit", whole); err != nil {
			t.Errorf("%v, in\n%.600s", err, text)
		}
		for kept := 1; kept < len(whole); kept++ {
			lost := slices.ContainsFunc(whole[kept:], func(a action) bool { return a.Add != nil || a.Remove != nil })
			if cuts++; lost && checkWhole("commit", whole[:kept]) == nil && !listsAFileTwice(whole[:kept], whole[kept:]) {
				t.Errorf("a cut after %d of %d lines was not found, in\n%.600s", kept, len(whole), text)
			}
		}
	}
	if cuts < 100 {
		t.Errorf("only %d cuts were tried", cuts)
	}
}

// listsAFileTwice reports whether a cut leaves a file both with its old vector and with its new one, which a listing refuses.
func listsAFileTwice(kept, lost []action) bool {
	return slices.ContainsFunc(lost, func(old action) bool {
		return old.Remove != nil && slices.ContainsFunc(kept, func(a action) bool { return a.Add != nil && a.Add.Path == old.Remove.Path })
	})
}

func TestADeltaLogIsHeldToItsChecksumFile(t *testing.T) {
	const add, remove = `{"add": {"path": "1.parquet", "size": 7}}`, `{"remove": {"path": "0.parquet"}}`
	for _, c := range []struct{ commit, checksum, want string }{
		{add + remove, `{"numFiles": 1, "tableSizeBytes": 7}`, "<nil>"},
		{add, `{"numFiles": 1, "tableSizeBytes": 7}`, "it gives 2 files of 8 bytes"},
		{`{"commitInfo": {}}`, `{"numFiles": 1, "tableSizeBytes": 7}`, "it gives 1 files of 1 bytes"},
		{add + remove, `{"numFi`, "<nil>"},
	} {
		log := map[string]string{firstCommit: deltaCommit(`"long"`), "_delta_log/00000000000000000001.json": c.commit, "_delta_log/00000000000000000001.crc": c.checksum}
		if _, _, err := list(t, origin.Delta, log); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s with %s: got %v, want %q", c.commit, c.checksum, err, c.want)
		}
	}
}
