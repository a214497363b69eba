package load

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"braid/internal/kernel"
)

// Whole loads need a site, and are tested in package service and in site_test.go.

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// folder makes the files, and makes their folder the working one.
func folder(t *testing.T, names ...string) {
	t.Chdir(t.TempDir())
	for _, name := range names {
		must(t, os.MkdirAll(filepath.Dir(name), 0o700))
		must(t, os.WriteFile(name, []byte("kg\n1\n"), 0o600))
	}
}

func TestEachFileIsFoundOnceWithTheFoldersThatLeadStraightToIt(t *testing.T) {
	folder(t, "run=7/logs/day=1/_zone=eu/a.csv", "run=7/logs/day=2/dock/b.csv", "run=7/logs/c.csv",
		"run=7/logs/_SUCCESS", "run=7/logs/.d.csv", "run=7/logs/_temporary/e.csv", "_staging/f.csv")
	must(t, os.Symlink("..", "run=7/logs/day=2/up"))
	must(t, os.WriteFile("run=7/logs/_SUCCESS", nil, 0o600)) // last, so that _temporary is only left over
	for paths, want := range map[string]map[string]string{
		"run=7/logs/day=1":                {"a.csv": "day=1/_zone=eu"},
		"run=7/logs/day=1/_zone=eu/a.csv": {"a.csv": "day=1/_zone=eu"},
		"run=7/logs/_temporary/e.csv run=7/logs/_temporary run=7/logs/_SUCCESS run=7/logs/.d.csv run=7/logs/day=1": {"a.csv": "day=1/_zone=eu"},
		"_staging":                    {"f.csv": ""},
		"run=7/logs run=7/logs/day=1": {"a.csv": "run=7/day=1/_zone=eu", "b.csv": "run=7/day=2", "c.csv": "run=7"},
	} {
		sources, err := new(finder).find(strings.Fields(paths))
		must(t, err)
		got := map[string]string{}
		for _, s := range sources {
			got[filepath.Base(s.path)] = s.partition
		}
		if !maps.Equal(got, want) || len(sources) != len(want) {
			t.Errorf("%s gives %d files: %v, want %v", paths, len(sources), got, want)
		}
	}
}

func TestNoFileIsPassedOverInSilence(t *testing.T) {
	folder(t, "odd/a.csv", "odd/b.csv.1", "bare/_SUCCESS", "broken/a.csv", "_half.csv")
	must(t, syscall.Mkfifo("pipe.csv", 0o600))
	must(t, os.Symlink("unmounted", "broken/b.csv"))
	for path, want := range map[string]string{"odd": "b.csv.1: its name", "bare": "no files in bare", "broken": "broken/b.csv", "typo": "no file or folder",
		"pipe.csv": "is a pipe", "_half.csv": "_half.csv, since a name that begins"} {
		if _, err := new(finder).find([]string{path}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", path, err, want)
		}
	}
}

func TestAFileThatGrowsWhileItIsLoadedIsRefused(t *testing.T) {
	folder(t, "a.csv")
	sources, err := new(finder).find([]string{"a.csv"})
	must(t, err)
	must(t, sources[0].unchanged())
	must(t, os.WriteFile("a.csv", []byte("kg\n1\n2\n"), 0o600))
	if sources[0].unchanged() == nil {
		t.Error("the change was not seen")
	}
}

func TestBatchesAreFewButFeedEveryNodeAndMixNoPartitions(t *testing.T) {
	for _, c := range []struct{ files, bytes, partitions, nodes, want int }{
		{files: 10, bytes: 100, partitions: 1, nodes: 30, want: 1},
		{files: 10, bytes: 100, partitions: 3, nodes: 1, want: 3},
		{files: kernel.FilesAtOnce + 1, bytes: 100, partitions: 1, nodes: 1, want: 2},
		{files: 24, bytes: smallestBatch, partitions: 1, nodes: 3, want: 3 * batchesPerNode},
		{files: 64, bytes: largestSmallBatch / 8, partitions: 1, nodes: 1, want: 8},
	} {
		info, err := fs.Stat(fstest.MapFS{"a": {Data: make([]byte, c.bytes)}}, "a")
		must(t, err)
		var sources []*source
		for i := range c.files {
			sources = append(sources, &source{path: "a.parquet", partition: fmt.Sprint("day=", i%c.partitions), info: info})
		}
		batches, packed := pack(sources, sources, c.nodes, c.nodes), map[*source]bool{}
		for _, b := range batches {
			for _, s := range b.sources {
				if packed[s] || s.partition != b.sources[0].partition {
					t.Errorf("%+v: a file is packed twice, or with another partition's", c)
				}
				packed[s] = true
			}
		}
		if len(batches) != c.want || len(packed) != c.files {
			t.Errorf("%+v: %d files are in %d batches", c, len(packed), len(batches))
		}
	}
}

// sized is a file of which only the size is known.
type sized struct {
	fs.FileInfo
	size int64
}

func (s sized) Size() int64 { return s.size }

// parquetFiles makes files of 8 MB each, in equal shares for some partitions.
func parquetFiles(count int, partitions ...string) (sources []*source) {
	for i := range count {
		sources = append(sources, &source{path: "a.parquet", partition: partitions[i%len(partitions)], info: sized{size: 8e6}})
	}
	return sources
}

func TestSplitsGrowWithTheLoadAndLeaveWorkForEverySlot(t *testing.T) {
	// The reference night: 1.75 million files, in five tables at seven sites whose nodes have eight slots.
	splits := 0
	for nodes, ofSite := range map[int]float64{400: .40, 200: .20, 150: .15, 100: .10, 70: .07, 50: .05, 30: .03} {
		for _, ofTable := range []float64{40, 24, 16, 12, 12} {
			files := int(1.75e6 * ofSite * ofTable / 104)
			sources := parquetFiles(files, "day=1")
			batches := pack(sources, sources, nodes, 8*nodes)
			if splits += len(batches); len(batches) < 8*nodes || len(batches[0].sources)*8e6 > largestSplit || batches[0].splitBytes < int64(len(batches[0].sources))*8e6 {
				t.Errorf("%d files at %d nodes are in %d batches, the first of %d files, cut at %d bytes", files, nodes, len(batches), len(batches[0].sources), batches[0].splitBytes)
			}
		}
	}
	if t.Logf("the reference night has %d splits", splits); splits > 65_000 {
		t.Error("that is too many")
	}
	days := make([]string, 90)
	for i := range days {
		days[i] = fmt.Sprintf("day=%d/hour=0", i)
	}
	for name, sources := range map[string][]*source{"a small load": parquetFiles(400, ""), "ninety small days": parquetFiles(90*400, days...)} {
		if batches := pack(sources, sources, 13, 13); slices.ContainsFunc(batches, func(b *batch) bool { return b.splitBytes != 0 }) {
			t.Errorf("%s has large splits", name)
		}
	}
}
