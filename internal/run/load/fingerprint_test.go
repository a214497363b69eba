package load

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/lab/oracle"
)

func onePool(t testing.TB) *kernel.Pool {
	pool := kernel.NewPool(kernel.Config{Slots: 1})
	t.Cleanup(pool.Close)
	return pool
}

func fingerprintOf(t *testing.T, path string) *api.Fingerprint {
	t.Helper()
	sources, err := new(finder).find([]string{path})
	must(t, err)
	must(t, sources[0].identify(t.Context(), onePool(t), textfile.Options{}))
	return sources[0].fingerprint
}

func fingerprintOfText(t *testing.T, name, text string) *api.Fingerprint {
	t.Helper()
	must(t, os.WriteFile(name, []byte(text), 0o600))
	return fingerprintOf(t, name)
}

func TestOnlyFilesWithoutRowsAreEmpty(t *testing.T) {
	folder(t)
	for _, c := range []struct {
		name, text string
		empty      bool
	}{
		{"a.csv", "", true}, {"a.csv", "id,kg", true}, {"a.csv", "id,kg\r\n\r\n", true}, {"a.csv", "\xff\xfek\x00\r\x00\n\x00", true}, {"a.csv.gz", "", true}, {"a.jsonl", "\n", true},
		{"a.csv", "id,kg\n1,2", false}, {"a.csv", "id,kg\r1,2\r", false}, {"a.jsonl", `{"kg": 1}`, false}, {"a.parquet", "PAR1 and no more", false},
	} {
		if got := fingerprintOfText(t, c.name, c.text).Empty; got != c.empty {
			t.Errorf("%s with %q: empty = %v", c.name, c.text, got)
		}
	}
	for rows := range 2 {
		path := filepath.Join(t.TempDir(), "rows.parquet")
		must(t, oracle.Write(path, fmt.Sprintf("SELECT range AS id, {a: [1]} AS nested FROM range(%d)", rows)))
		if got := fingerprintOf(t, path).Empty; got != (rows == 0) {
			t.Errorf("Parquet with %d rows: empty = %v", rows, got)
		}
	}
}

func TestAFingerprintDependsNeitherOnCompressionNorOnHowBytesArrive(t *testing.T) {
	folder(t)
	var text strings.Builder
	for i := range 100_000 {
		fmt.Fprintf(&text, "%d,scan\r\n", i)
	}
	plain := fingerprintOfText(t, "a.csv", text.String())
	encoder, err := zstd.NewWriter(nil)
	must(t, err)
	packed := fingerprintOfText(t, "a.csv.zst", string(encoder.EncodeAll([]byte(text.String()), nil)))
	if packed.Stamp, packed.Inode = plain.Stamp, plain.Inode; !proto.Equal(plain, packed) {
		t.Errorf("%v became %v", plain, packed)
	}
	rows := &rowSampler{skip: true}
	_, err = io.Copy(rows, iotest.OneByteReader(strings.NewReader(strings.ReplaceAll(text.String(), "\r", ""))))
	if must(t, err); fmt.Sprint(rows.first, rows.lowest) != fmt.Sprint(plain.FirstRow, plain.Sample) {
		t.Errorf("with other line ends, a byte at a time, the sample %v became %v", plain.Sample, rows.lowest)
	}
}

func TestParquetIsSampledAsItsCSVWouldBe(t *testing.T) {
	folder(t)
	for _, name := range []string{"a.csv", "b.parquet"} {
		must(t, oracle.Write(name, "SELECT range AS id, nullif(range % 2, 0) AS odd, DATE '2027-01-04' AS day FROM range(1000)"))
	}
	if text, parquet := fingerprintOf(t, "a.csv"), fingerprintOf(t, "b.parquet"); !slices.Equal(text.Sample, parquet.Sample) || text.FirstRow != parquet.FirstRow {
		t.Errorf("%v became %v", text, parquet)
	}
}

// BenchmarkIdentify reads a million rows.
func BenchmarkIdentify(b *testing.B) {
	for _, name := range []string{"rows.csv", "rows.parquet"} {
		b.Run(name, func(b *testing.B) {
			path := filepath.Join(b.TempDir(), name)
			written := oracle.Write(path, "SELECT range AS id, 'depot-' || range % 977 AS depot, hash(range) AS tag, range % 1013 + 0.5 AS kg FROM range(1000000)")
			sources, err := new(finder).find([]string{path})
			if err := errors.Join(written, err); err != nil {
				b.Fatal(err)
			}
			pool := onePool(b)
			b.SetBytes(sources[0].info.Size())
			for b.Loop() {
				if err := sources[0].identify(b.Context(), pool, textfile.Options{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestTheLoaderConvertsOnlyTheBytesThatNamedAFile(t *testing.T) {
	folder(t, "a.csv")
	sources, err := new(finder).find([]string{"a.csv"})
	must(t, err)
	pool, s := onePool(t), sources[0]
	must(t, s.identify(t.Context(), pool, textfile.Options{}))
	conversion := kernel.Conversion{Sources: forKernel(sources), Columns: []piece.Column{{Name: "kg", Type: "BIGINT"}}, Dir: t.TempDir()}
	_, err = convertChecked(t.Context(), pool, conversion, sources)
	must(t, err)
	must(t, os.WriteFile(s.path, []byte("kg\n3\n"), 0o600))
	must(t, os.Chtimes(s.path, s.info.ModTime(), s.info.ModTime()))
	if _, err := convertChecked(t.Context(), pool, conversion, sources); kernel.ClassOf(err) != kernel.Altered {
		t.Errorf("a file that read otherwise the second time gave %v", err)
	}
}
