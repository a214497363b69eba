package lake

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/apache/iceberg-go"

	"braid/internal/base/piece"
	"braid/internal/source/origin"
)

func TestEqualityDeletesAreLeftOutOnlyWhereNoKeyCanMatch(t *testing.T) {
	narrow := func(n int32) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(n)) }
	wide := func(n int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }
	file := func(low, high []byte, nulls int64) fileRanges {
		return fileRanges{map[int][]byte{1: low}, map[int][]byte{1: high}, map[int]int64{1: nulls}}
	}
	for name, c := range map[string]struct {
		typ  string
		a, b fileRanges
		want bool
	}{
		"apart":             {"BIGINT", file(wide(1), wide(255), 0), file(wide(256), wide(300), 3), false},
		"touching":          {"BIGINT", file(wide(1), wide(256), 0), file(wide(256), wide(300), 0), true},
		"NULLs in both":     {"BIGINT", file(wide(1), wide(2), 1), file(wide(5), wide(6), 1), true},
		"promoted":          {"BIGINT", file(narrow(-5), narrow(5), 0), file(wide(-1), wide(-1), 0), true},
		"promoted, apart":   {"BIGINT", file(narrow(-5), narrow(-2), 0), file(wide(-1), wide(1<<40), 0), false},
		"no statistics":     {"BIGINT", fileRanges{}, file(wide(5), wide(6), 0), true},
		"strings":           {"VARCHAR", file([]byte("a"), []byte("b"), 0), file([]byte("ba"), []byte("c"), 0), false},
		"an unordered type": {"DATE", file(narrow(1), narrow(2), 0), file(narrow(5), narrow(6), 0), true},
	} {
		keys := []piece.Field{{ID: 1, Type: c.typ}}
		if a, b := c.a.of(keys), c.b.of(keys); mayMatch(a, b) != c.want || mayMatch(b, a) != c.want {
			t.Errorf("%s: mayMatch is not %v", name, c.want)
		}
	}
}

func TestEqualityDeletesByFieldsThatTheSpecForbidsAreRefused(t *testing.T) {
	keys := keyFinder{location: "t", metadata: &icebergMetadata{Schema: json.RawMessage(`{"type": "struct", "fields": [
		{"id": 1, "name": "kg", "required": false, "type": "double"},
		{"id": 2, "name": "stops", "required": false, "type": {"type": "list", "element-id": 3, "element": "int", "element-required": false}}]}`)}}
	for id, want := range map[int]string{1: `the DOUBLE "kg"`, 2: `the LIST "stops"`, 3: "the field 3", 4: "the field 4"} {
		if _, err := keys.of("d", []int{id}); !errors.Is(err, origin.ErrRefused) || !strings.Contains(err.Error(), want) {
			t.Errorf("deletes by the field %d give %v, want a refusal with %s", id, err, want)
		}
	}
}

func TestADeletionVectorStandsForPositionDeletesButNotForEqualityDeletes(t *testing.T) {
	table := icebergTable{byPartition: map[string][]deleteFile{"": {
		{Deletes: piece.Deletes{Name: "positions"}, sequence: 2},
		{Deletes: piece.Deletes{Name: "vector", Offset: 4}, sequence: 2},
		{Deletes: piece.Deletes{Name: "keys", Keys: []piece.Field{{ID: 1}}}, sequence: 2, ranges: []keyRange{{}}},
	}}}
	file, err := iceberg.NewDataFileBuilder(*iceberg.UnpartitionedSpec, iceberg.EntryContentData, "/f", iceberg.ParquetFile, nil, nil, nil, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	one := new(int64(1))
	got, err := table.deletesOf(partitionSpec{}, iceberg.NewManifestEntry(iceberg.EntryStatusADDED, one, one, one, file.Build()))
	if err != nil || len(got) != 2 || got[0].Name != "keys" || got[1].Name != "vector" {
		t.Errorf("got %v and %v, want the keys and the vector", got, err)
	}
}

func TestTheNullPartitionIsNotThatOfAnyString(t *testing.T) {
	keyOf := func(value any) string {
		spec := iceberg.NewPartitionSpec(iceberg.PartitionField{SourceIDs: []int{1}, FieldID: 1000, Name: "p", Transform: iceberg.IdentityTransform{}})
		file := must(iceberg.NewDataFileBuilder(spec, iceberg.EntryContentData, "/f", iceberg.ParquetFile, map[int]any{1000: value}, nil, nil, 1, 1))
		return partitionKey(partitionSpec{Fields: []partitionField{{Transform: "identity"}}}, file.Build())
	}
	for _, text := range []string{"<nil>", "NULL", ""} {
		if keyOf(nil) == keyOf(text) {
			t.Errorf("the equality deletes of the partition NULL would apply to %q", text)
		}
	}
}
