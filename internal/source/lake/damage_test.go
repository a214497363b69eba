package lake

import (
	"archive/tar"
	"bytes"
	"compress/bzip2"
	"compress/flate"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/apache/iceberg-go"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/source/origin"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// sparkFiles has the logs that Spark wrote for the tests of package attach, by their paths.
var sparkFiles = sync.OnceValue(func() map[string][]byte {
	files := map[string][]byte{}
	archive := tar.NewReader(bzip2.NewReader(bytes.NewReader(must(os.ReadFile("../../run/attach/testdata/spark.tar.bz2")))))
	for head, err := archive.Next(); err == nil; head, err = archive.Next() {
		files[head.Name] = must(io.ReadAll(archive))
	}
	return files
})

func fromSpark(pattern string) (found [][]byte) {
	for name, data := range sparkFiles() {
		if must(path.Match(pattern, name)) {
			found = append(found, data)
		}
	}
	slices.SortFunc(found, bytes.Compare)
	return found
}

// writeLog makes a table's folder, for which TABLE stands in its files.
func writeLog(t *testing.T, log map[string]string) (string, *origin.Places) {
	table := t.TempDir()
	for name, content := range log {
		if !strings.HasSuffix(name, ".avro") {
			content = strings.ReplaceAll(content, "TABLE", table)
		}
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(table, name)), 0o700))
		must(0, os.WriteFile(filepath.Join(table, name), []byte(content), 0o600))
	}
	return table, must(origin.Open(origin.Config{Folders: []string{table}}))
}

// list reads a log as a listing's child does, but in this process, where a fuzzer sees it.
func list(t *testing.T, format origin.Format, log map[string]string) (s *Snapshot, files []File, err error) {
	table, places := writeLog(t, log)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader := decoder{outside: nodeFiles{Places: places}, dir: t.TempDir()}
	if s, err = reader.open(ctx, format, table); err == nil {
		err = s.Files(ctx, func(f File) error {
			f.Stats()
			files = append(files, f)
			return nil
		})
	}
	if ctx.Err() != nil {
		t.Fatal("the listing did not end")
	}
	return s, files, err
}

const (
	firstCommit    = "_delta_log/00000000000000000000.json"
	jsonCheckpoint = "_delta_log/00000000000000000000.checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.json"
	icebergHead    = `{"format-version": 2, "location": "TABLE", "current-snapshot-id": 1, "snapshots": [{"snapshot-id": 1, "manifest-list": "TABLE/list.avro"}],
		"schema": {"type": "struct", "fields": [{"id": 1, "name": "k", "required": false, "type": %s}]}}`
)

// deltaCommit makes a table of one file and one column, of a type that is given as JSON.
func deltaCommit(typ string) string {
	schema := must(json.Marshal(`{"type": "struct", "fields": [{"name": "k", "type": ` + typ + `}]}`))
	return `{"protocol": {"minReaderVersion": 1}} {"metaData": {"format": {"provider": "parquet"}, "schemaString": ` + string(schema) + `}}
		{"add": {"path": "0.parquet", "size": 1, "stats": "{\"numRecords\": 1, \"nullCount\": {\"k\": 0}, \"minValues\": {\"k\": 1}, \"maxValues\": {\"k\": 1}}"}}`
}

func nestedLists(depth int) string {
	return strings.Repeat(`{"type": "array", "elementType": `, depth-1) + `"long"` + strings.Repeat("}", depth-1)
}

// zeros gives so many megabytes of them, packed.
func zeros(megabytes int, packer func(io.Writer) io.WriteCloser) []byte {
	var packed bytes.Buffer
	w, megabyte := packer(&packed), make([]byte, 1<<20)
	for range megabytes {
		must(w.Write(megabyte))
	}
	must(0, w.Close())
	return packed.Bytes()
}

func TestHostileLogsAreRefusedByName(t *testing.T) {
	gzipped := strings.Repeat(string(zeros(1, func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) })), mostMetadata>>20+1)
	block := zeros(mostManifestList>>21+1, func(w io.Writer) io.WriteCloser { return must(flate.NewWriter(w, flate.BestSpeed)) })
	manifestList := fromSpark("spark/avro/metadata/snap-*.avro")[0]
	blocks := slices.Concat(binary.AppendVarint(nil, 1), binary.AppendVarint(nil, int64(len(block))), block, manifestList[len(manifestList)-avroSyncSize:])
	sidecar := `{"sidecar": {"path": "again.json"}}`
	for want, log := range map[string]map[string]string{
		"again.json is damaged":         {jsonCheckpoint: deltaCommit(`"long"`) + sidecar, "_delta_log/_sidecars/again.json": sidecar},
		"the type DECIMAL(38,99999999)": {firstCommit: deltaCommit(`"decimal(38,99999999)"`)},
		"nested more than 40 deep":      {firstCommit: deltaCommit(nestedLists(mostNesting + 1))},
		"flatten them":                  {firstCommit: deltaCommit(nestedLists(9000))},
		"32 MiB of one action":          {jsonCheckpoint: deltaCommit(`"long"`) + `{"add": {"path": "` + strings.Repeat("x", 2*mostAction)},
		"256 MiB of a table's metadata": {"metadata/v1.gz.metadata.json": gzipped},
		"64 MiB of a list of manifests": {"metadata/v1.metadata.json": fmt.Sprintf(icebergHead, `"long"`), "list.avro": string(slices.Concat(manifestList, blocks, blocks))},
	} {
		format := origin.Iceberg
		if log[firstCommit]+log[jsonCheckpoint] != "" {
			format = origin.Delta
		}
		if _, _, err := list(t, format, log); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %.300v, want an error with %q", err, want)
		}
	}
}

func TestTheDeepestSchemaFitsAListOfSplits(t *testing.T) {
	_, files, err := list(t, origin.Delta, map[string]string{firstCommit: deltaCommit(nestedLists(mostNesting))})
	if err != nil {
		t.Fatal(err)
	}
	page := splitlist.EncodePage(nil, []piece.Split{{Rows: 1, Origin: &piece.Origin{Name: files[0].Name, Table: &files[0].TableFile}}})
	if _, err := splitlist.DecodePage(page); err != nil {
		t.Error(err)
	}
}

func TestACheckpointOfNoBytesIsPassedOver(t *testing.T) {
	if _, files, err := list(t, origin.Delta, map[string]string{firstCommit: deltaCommit(`"long"`), jsonCheckpoint: ""}); len(files) != 1 || err != nil {
		t.Errorf("got %v, %v", files, err)
	}
}

func TestACheckpointThatIsCutShortIsPassedOver(t *testing.T) {
	const secondCommit, checkpoint = "_delta_log/00000000000000000001.json", "_delta_log/00000000000000000000.checkpoint.parquet"
	cut, more := "PAR1 and a few pages, with no footer", `{"add": {"path": "1.parquet", "size": 1}}`
	for _, second := range []string{more, strings.Replace(deltaCommit(`"long"`), "0.parquet", "1.parquet", 1)} { // after the second, only the listing needs the checkpoint
		if _, files, err := list(t, origin.Delta, map[string]string{firstCommit: deltaCommit(`"long"`), checkpoint: cut, secondCommit: second}); len(files) != 2 || err != nil {
			t.Errorf("got %v, %v", files, err)
		}
	}
	if _, files, err := list(t, origin.Delta, map[string]string{checkpoint: cut, secondCommit: more}); err == nil || !strings.Contains(err.Error(), "is cut short") {
		t.Errorf("without the commits before it: got %v, %v", files, err)
	}
}

func TestAHugeVectorIsNotRead(t *testing.T) {
	file := filepath.Join(t.TempDir(), "vector")
	must(0, os.WriteFile(file, binary.BigEndian.AppendUint32(nil, mostVector+1), 0o600))
	must(0, os.Truncate(file, mostVector+9))
	if _, err := WriteVector(piece.Deletes{Name: "vector"}, file, file+".out"); err == nil || !strings.Contains(err.Error(), "over 256 MiB") {
		t.Errorf("got %v", err)
	}
}

// readAsManifest takes the bytes for a manifest of data and for one of deletes, and gives the error of the first.
func readAsManifest(t *testing.T, data []byte) (entries int, err error) {
	schema := &piece.Schema{Fields: []piece.Field{{ID: 1, Name: "a", Type: "BIGINT"}, {ID: 2, Name: "b", Type: "DECIMAL(9,2)"}, {ID: 3, Name: "c", Type: "DATE"}}}
	table := &icebergTable{schema: schema, byPath: map[string][]deleteFile{}, byPartition: map[string][]deleteFile{}, deletesKept: listingAllowance()}
	spec := partitionSpec{Fields: []partitionField{{Source: 3, Transform: "day"}, {Source: 1, Transform: "identity"}}}
	manifest := func(content iceberg.ManifestContent) iceberg.ManifestFile {
		return iceberg.NewManifestFile(3, "m0.avro", int64(len(data)), 0, 1).Content(content).SequenceNum(1, 1).Build()
	}
	_ = readManifest(t.Context(), manifest(iceberg.ManifestContentDeletes), data, func(e iceberg.ManifestEntry) error { return table.addDeletes(spec, e) })
	err = readManifest(t.Context(), manifest(iceberg.ManifestContentData), data, func(e iceberg.ManifestEntry) error {
		if file, err := table.file(spec, e); err == nil {
			file.Stats()
		}
		entries++
		return nil
	})
	return entries, err
}

func TestAManifestThatMakesItsDecoderPanicIsNamed(t *testing.T) {
	damaged := bytes.Replace(fromSpark("spark/avro/metadata/*-m0.avro")[0], []byte(`"partition"`), []byte(`"qartition"`), 1)
	if _, err := readAsManifest(t, damaged); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "m0.avro") {
		t.Errorf("got %v", err)
	}
}

func TestAManifestsFieldsMayHaveAnyLetters(t *testing.T) {
	partitionField, tried := regexp.MustCompile(`("name":"r102","fields":\[\{"name":")\w\w`), 0
	for _, sound := range fromSpark("spark/*/metadata/*-m0.avro") {
		if want, err := readAsManifest(t, sound); err == nil && partitionField.Match(sound) {
			tried++
			if got, err := readAsManifest(t, partitionField.ReplaceAll(sound, []byte("${1}ö"))); got != want || err != nil {
				t.Errorf("got %d entries, %v, want %d", got, err, want)
			}
		}
	}
	if tried == 0 {
		t.Error("no manifest has a partition")
	}
}

// The fuzzers demand only that the process goes on, and that each reading ends.

func seed(f *testing.F, seeds [][]byte) {
	for _, data := range seeds[:min(len(seeds), 12)] {
		f.Add(data)
	}
}

func FuzzManifest(f *testing.F) {
	seed(f, fromSpark("spark/*/metadata/*-m[0-9].avro"))
	f.Fuzz(func(t *testing.T, data []byte) { _, _ = readAsManifest(t, data) })
}

func FuzzManifestList(f *testing.F) {
	seed(f, fromSpark("spark/*/metadata/snap-*.avro"))
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = readManifestList("list.avro", data) })
}

func FuzzIcebergMetadata(f *testing.F) {
	seed(f, [][]byte{fmt.Appendf(nil, icebergHead, `"decimal(9, 2)"`), fmt.Appendf(nil, icebergHead, `{"type": "list", "element-id": 2, "element-required": false, "element": "fixed[3]"}`)})
	seed(f, fromSpark("spark/*/metadata/v1.metadata.json"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = list(t, origin.Iceberg, map[string]string{"metadata/v1.metadata.json": string(data)})
	})
}

func FuzzDeltaLog(f *testing.F) {
	seed(f, [][]byte{[]byte(deltaCommit(`"decimal(9,2)"`)), []byte(deltaCommit(nestedLists(3)))})
	seed(f, fromSpark("spark/*/_delta_log/00000000000000000000.json"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = list(t, origin.Delta, map[string]string{firstCommit: string(data)})
		_, _, _ = list(t, origin.Delta, map[string]string{jsonCheckpoint: string(data), "_delta_log/_sidecars/a.json": string(data)})
	})
}

func FuzzVector(f *testing.F) {
	places := roaring64.BitmapOf(1, 70_000, 1<<33)
	places.AddRange(100, 9000)
	places.RunOptimize()
	f.Add(append([]byte(vectorMagic), must(places.MarshalBinary())...))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if places, err := decodeVector(data); err == nil { // WriteVector goes on to these
			places.GetCardinality()
			for each, n := places.Iterator(), 0; each.HasNext() && n < 1<<16; n++ {
				each.Next()
			}
		}
	})
}

func TestADeltaCommitThatIsCutAtTheEndOfALineIsNotRead(t *testing.T) {
	const second = "_delta_log/00000000000000000001.json"
	add := func(name string) string {
		return `{"add": {"path": "` + name + `.parquet", "size": 1, "stats": "{\"numRecords\": 5}"}}` + "\n"
	}
	for metrics, whole := range map[string]int{
		`{"numFiles": "2", "numOutputRows": "10"}`:     2,
		`{"num_added_files": 2, "num_added_rows": 10}`: 2,
		`{"numFiles": "2", "numOutputRows": "5"}`:      1, // Spark leaves a file without rows out of the log
		`["any JSON is allowed here"]`:                 0,
	} {
		commit := `{"commitInfo": {"operationMetrics": ` + metrics + "}}\n"
		for adds := range 3 {
			_, _, err := list(t, origin.Delta, map[string]string{firstCommit: deltaCommit(`"long"`), second: commit})
			if isCut := adds < whole; isCut != (err != nil) || isCut && !strings.Contains(err.Error(), "is cut short") {
				t.Errorf("%s with %d files: got %v", metrics, adds, err)
			}
			commit += add(fmt.Sprint(1 + adds))
		}
	}
}

// A rottenDisk changes the bounds in each copy once that has been hashed.
type rottenDisk struct{ nodeFiles }

func (d rottenDisk) Copy(ctx context.Context, name, to string, most int64) (piece.File, error) {
	copied, err := d.nodeFiles.Copy(ctx, name, to, most)
	if err != nil {
		return copied, err
	}
	return copied, os.WriteFile(to, bytes.Replace(must(os.ReadFile(to)), []byte(`\"k\": 1`), []byte(`\"k\": 0`), 2), 0o600)
}

func TestACheckpointThatTheNodesDiskHasChangedFailsTheListing(t *testing.T) {
	table, places := writeLog(t, map[string]string{firstCommit: "{}", jsonCheckpoint: deltaCommit(`"long"`)})
	s, err := decoder{outside: rottenDisk{nodeFiles{Places: places}}, dir: t.TempDir()}.open(t.Context(), origin.Delta, table)
	if err == nil {
		err = s.Files(t.Context(), func(File) error { return nil })
	}
	if err == nil || !strings.Contains(err.Error(), "disk has changed its copy") {
		t.Errorf("the listing gave %v", err)
	}
}
