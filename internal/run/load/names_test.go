package load

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/base/textfile"
)

func TestFilesAreReadUnderTheNamesThatTheirWritersGive(t *testing.T) {
	t.Parallel()
	type o = textfile.Options
	const two = "a BIGINT / 1 / 2"
	newBench(t).check(t, map[string]reading{
		"Hive's":         {files: []string{"d=1/000000_0", "SELECT 1 AS a", "d=1_$folder$", ""}, want: "a INTEGER, d BIGINT / 1|1"},
		"pandas'":        {files: []string{"a.parquet.gzip", "SELECT 1 AS a", "b.pq", "SELECT 2 AS a"}, want: "a INTEGER / 1 / 2"},
		"rotated logs":   {files: []string{"app.log", `{"a":1}`, "app.log.1.gz", gzipped(`{"a":2}`)}, text: o{Format: "json"}, want: two},
		"Firehose's":     {files: []string{"a-1-2027", gzipped(`{"a":1}`), "b", "SELECT 2 AS a"}, text: o{Format: "json"}, want: two},
		"tabs":           {files: []string{"a.txt", "a, m\tb\n1\tx\n"}, text: o{Format: "tsv"}, want: "a, m BIGINT, b VARCHAR / 1|x"},
		"exclusions":     {files: []string{"a.csv", "a\n1\n2\n", "a.csv.metadata", "?", "old/b.csv", "a\n3\n"}, text: o{Exclude: []string{"*.metadata", "old"}}, want: two},
		"NULL and 5":     {files: inFolders("d=5", "d=NULL", "d=null"), want: "n BIGINT, d BIGINT / 1|5 / 1|∅ / 1|∅"},
		"NULL and 07":    {files: inFolders("hour=07", "hour=NULL"), want: "n BIGINT, hour BIGINT / 1|7 / 1|∅"},
		"NULL and text":  {files: inFolders("d=NULL", "d=x"), want: "n BIGINT, d VARCHAR / 1|NULL / 1|x"},
		"NULL for dates": {files: inFolders("d=NULL"), has: "n BIGINT; d DATE", want: "n BIGINT, d DATE / 1|∅"},
		"NULL for text":  {files: inFolders("d=NULL"), has: "n BIGINT; d VARCHAR", want: "n BIGINT, d VARCHAR / 1|NULL"},
		"NULL alone":     {files: inFolders("d=NULL"), want: `d=NULL/a.csv: the only value of column "d" is the folder's word NULL`},
	})
}

func TestAnExclusionIsToldAndMakesUpForNoOtherSearch(t *testing.T) {
	folder(t, "in/a.csv", "in/b.jsonl")
	all, some := new(finder), &finder{text: textfile.Options{Exclude: []string{"*.csv"}}}
	for _, f := range []*finder{all, some} {
		_, err := f.find([]string{"in"})
		must(t, err)
	}
	if notes := some.notes(); len(notes) != 1 || !strings.HasSuffix(notes[0], "in/a.csv, since --exclude matches it") {
		t.Errorf("the notes are %q", notes)
	}
	in := all.searched[len(all.searched)-1]
	if covered := some.covered(nil); !slices.Contains(covered, some.within(in)[0]) || slices.Contains(covered, all.within(in)[0]) {
		t.Error("a search with --exclude must make up for one like it, and not for one of all files")
	}
	if options := (Spec{Text: some.text}).options(); options != "" {
		t.Errorf("files that were loaded without it would be refused, for the options %s", options)
	}
}
