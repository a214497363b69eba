package fileformat

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

func decompressed(name string, packed []byte) (string, error) {
	plain, _, err := Decompress(name, bytes.NewReader(packed))
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(plain)
	return string(text), err
}

func TestCompressedTextIsReadWholeOrRefused(t *testing.T) {
	tier.Slow(t)
	want := "id,city\n"
	for i := range 300 {
		want += fmt.Sprintf("%d,Köln %d\n", i, i%7)
	}
	// Snappy's frames and Hadoop's blocks have no mark at their end, so a cut just between two of them cannot be seen.
	for name, unseen := range map[string]int{"a.csv.gzip": 0, "a.csv.zstd": 0, "a.csv.bz2": 0, "a.csv.xz": 0, "a.csv.lz4": 0, "summed.csv.lz4": 0,
		"a.csv.sz": 1, "hadoop.csv.snappy": 2, "hadoop.csv.lz4": 0} {
		packed, err := os.ReadFile("testdata/" + name)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := decompressed(name, packed); got != want || err != nil {
			t.Errorf("%s gives %.40q and %v", name, got, err)
		}
		if got, err := decompressed(strings.ToUpper(name), slices.Concat(packed, packed)); got != want+want || err != nil {
			t.Errorf("%s twice over gives %d bytes and %v, want %d", name, len(got), err, 2*len(want))
		}
		if got, err := decompressed("no-extension", packed); !strings.HasPrefix(name, "hadoop") && (got != want || err != nil) {
			t.Errorf("%s is not known by its signature: %v", name, err)
		}
		if _, err := decompressed(name, slices.Concat(packed, []byte("300,Kiel\n301,Lyon\n"))); err == nil {
			t.Errorf("%s is read with plain text after it", name)
		}
		var accepted []int
		for size := range len(packed) {
			if _, err := decompressed(name, packed[:size]); err == nil {
				accepted = append(accepted, size)
			}
			if _, err := decompressed(name, slices.Concat(packed, packed[:size])); err == nil && size > 0 {
				accepted = append(accepted, len(packed)+size)
			}
		}
		if len(accepted) != 2*unseen {
			t.Errorf("%s, of %d bytes and twice over, is read when cut to %v", name, len(packed), accepted)
		}
	}
}
