package lake

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"braid/internal/kernel"
	"braid/internal/lab/tier"
	"braid/internal/source/origin"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	os.Exit(m.Run())
}

func TestALogThatNeedsGigabytesCostsTheNodeNothing(t *testing.T) {
	tier.Slow(t)
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir(), Memory: 64 << 20})
	defer pool.Close()
	var packed bytes.Buffer
	w := must(gzip.NewWriterLevel(&packed, gzip.BestSpeed))
	fmt.Fprint(w, `{"format-version": 2, "snapshots": [`+strings.Repeat("{},", 20<<20)+"{}]}") // each takes 48 bytes once it is decoded
	must(0, w.Close())
	table, places := writeLog(t, map[string]string{"metadata/v1.gz.metadata.json": packed.String()})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Reader{Places: places, Pool: pool, Dir: t.TempDir()}.Open(t.Context(), origin.Iceberg, table)
	if !errors.Is(err, origin.ErrRefused) || !strings.Contains(err.Error(), "ran out of memory, at or near "+table+"/metadata/v1.gz") {
		t.Errorf("got %v", err)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 16<<20 {
		t.Errorf("this process took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

func TestASnapshotMayBeClosedBeforeOrAmongItsFiles(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	const files = 5000 // several batches
	var commit strings.Builder
	for i := 1; i < files; i++ {
		fmt.Fprintf(&commit, `{"add": {"path": "%d.parquet", "size": 1}}`, i)
	}
	table, places := writeLog(t, map[string]string{firstCommit: deltaCommit(`"long"`) + commit.String()})
	for _, want := range []int{0, 1, files} {
		s, got := must(Reader{Places: places, Pool: pool, Dir: t.TempDir()}.Open(t.Context(), origin.Delta, table)), 0
		if s.IsKnown = func(File) bool { return want == 1 }; want > 0 {
			err := s.Files(t.Context(), func(f File) error {
				if got++; f.Schema != s.Schema || (len(f.Stats()) == 1) != (got == 1 && want == files) {
					t.Errorf("file %d is %+v", got, f)
				}
				return map[bool]error{true: errEnough}[want == 1]
			})
			if (err == nil) != (want == files) || got != want {
				t.Errorf("got %d files, %v, want %d", got, err, want)
			}
		}
		s.Close()
	}
}

func TestAFewFilesCannotMakeAListingKeepMuch(t *testing.T) {
	schema := `{\"type\": \"struct\", \"fields\": [{\"name\": \"` + strings.Repeat("k", 1<<20) + `\", \"type\": \"long\", \"metadata\": {\"delta.columnMapping.physicalName\": \"p\"}}]}`
	commit := `{"protocol": {"minReaderVersion": 2}} {"metaData": {"format": {"provider": "parquet"}, "configuration": {"delta.columnMapping.mode": "name"},
		"partitionColumns": ["` + strings.Repeat("k", 1<<20) + `"], "schemaString": "` + schema + `"}}`
	for i := range mostSurplus>>21 + 1 { // each is short in the log, and has the column's long name in that of its partition
		commit += fmt.Sprintf(`{"add": {"path": "%d.parquet", "size": 1, "partitionValues": {"p": "1"}}}`, i)
	}
	if _, _, err := list(t, origin.Delta, map[string]string{firstCommit: commit}); !strings.Contains(fmt.Sprint(err), "beyond what is usual for so many files") {
		t.Errorf("got %.300v", err)
	}
}

func TestAFolderWithTheLogsOfTwoFormatsIsRefusedUnlessDeltaWritesBoth(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	const metadata = "metadata/v1.metadata.json"
	iceberg, delta := `{"format-version": 2, "location": "TABLE", "schema": {"type": "struct", "fields": [{"id": 1, "name": "k", "required": false, "type": "long"}]}}`, deltaCommit(`"long"`)
	uniForm := strings.Replace(delta, `"format":`, `"configuration": {"delta.universalFormat.enabledFormats": "iceberg"}, "format":`, 1)
	for name, c := range map[string]struct {
		format  origin.Format
		log     map[string]string
		refused bool
	}{
		"attached as Delta":   {origin.Delta, map[string]string{firstCommit: delta, metadata: iceberg}, true},
		"attached as Iceberg": {origin.Iceberg, map[string]string{firstCommit: delta, metadata: iceberg}, true},
		"UniForm":             {origin.Delta, map[string]string{firstCommit: uniForm, metadata: iceberg}, false},
		"other metadata":      {origin.Delta, map[string]string{firstCommit: delta, "metadata/owners.json": "{}"}, false},
	} {
		table, places := writeLog(t, c.log)
		s, err := Reader{Places: places, Pool: pool, Dir: t.TempDir()}.Open(t.Context(), c.format, table)
		if err == nil {
			s.Close()
		}
		if (err != nil) != c.refused || c.refused && (!errors.Is(err, origin.ErrRefused) || !strings.Contains(err.Error(), "has the logs of both")) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
