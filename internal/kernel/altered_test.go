package kernel

import (
	"bytes"
	"crypto/sha256"
	"os"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// flip changes one bit of a file, as a bad disk might. Doing it again undoes it.
func flip(t testing.TB, path string, at int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer file.Close()
	var b [1]byte
	_, err = file.ReadAt(b[:], at)
	check(t, err)
	_, err = file.WriteAt([]byte{b[0] ^ 1}, at)
	check(t, err)
}

func sizeOf(t testing.TB, path string) int64 {
	info, err := os.Stat(path)
	check(t, err)
	return info.Size()
}

func requireAltered(t testing.TB, err error) {
	t.Helper()
	if err == nil || classify(err).Class != Altered {
		t.Fatalf("the changed bit gave %v", err)
	}
}

func TestABitThatFlipsInDuckDBsSpillFailsTheQuery(t *testing.T) {
	dir := t.TempDir()
	db, err := duck.Open((&worker{memory: 128 << 20}).settings(dir) + "SET memory_limit = '16MB'; CREATE TEMP TABLE t AS SELECT hash(range) AS h FROM range(4000000)")
	check(t, err)
	defer db.Close()
	spills := matches(dir + "/*")
	if len(spills) == 0 {
		t.Fatal("nothing was spilled")
	}
	for _, path := range spills {
		if size := sizeOf(t, path); size > 1<<20 {
			flip(t, path, size/2+1000)
		}
	}
	_, err = db.Texts("SELECT bit_xor(h) FROM t")
	requireAltered(t, err)
}

func TestAnyBitThatFlipsInASortedRunFailsTheTask(t *testing.T) {
	r := newRig(t, Config{})
	e, err := (&worker{dir: r.folder(), memory: 128 << 20}).openEngine()
	check(t, err)
	defer e.db.Close()
	side := &r.literal("SELECT 1::BIGINT AS k", piece.KeyTerm{Expr: "k"}).Sides[0]
	f, err := e.formOf(side)
	check(t, err)
	s := e.newSorter(&Task{Dir: r.folder()}, f)
	check(t, (&scope{engine: e}).streamKeyed(side, f, "SELECT (hash(range) >> 1)::BIGINT AS k FROM range(20)", s.add))
	defer s.close()
	check(t, s.endRun())
	check(t, s.spillRuns())
	merge := func() error { return s.merge(s.spilled, func(lane.Sorted) error { return nil }) }
	check(t, merge())
	for at := sizeOf(t, s.spills[0]) - 2; at > 10; at-- { // the heads were read when the run was written
		flip(t, s.spills[0], at)
		requireAltered(t, merge())
		flip(t, s.spills[0], at)
	}
}

func TestEachSplitComesWithTheHashOfWhatWasWritten(t *testing.T) {
	r := newRig(t, Config{})
	splits, err := r.pool.Convert(t.Context(), Conversion{
		Sources: []Source{r.source("ids.parquet", "SELECT hash(range) AS id FROM range(400000)")},
		Columns: []piece.Column{{Name: "id", Type: "UBIGINT"}}, Dir: r.folder(), SplitBytes: 100_000,
	})
	check(t, err)
	if len(splits) < 3 {
		t.Fatalf("%d splits are too few to show anything", len(splits))
	}
	var rows int64
	for _, split := range splits {
		data := r.read(split.Path)
		equal(t, split.File, piece.File{Hash: sha256.Sum256(data), Size: int64(len(data))})
		check(t, CheckFile(split.Path, split.File, nil))
		flip(t, split.Path, 100)
		requireAltered(t, CheckFile(split.Path, split.File, nil))
		rows += split.Rows
	}
	equal(t, rows, int64(400000))
}

func TestAPartOrACheckpointThatTheDiskHasChangedIsNotPassedOn(t *testing.T) {
	r := newRig(t, Config{})
	const rows = "SELECT 'right' AS tag, 'nan'::DOUBLE AS kg"
	path, columns, to := r.dir+"/part.parquet", r.columns(rows), r.folder()
	check(t, r.db.Exec("COPY ("+rows+") TO '"+path+"' (COMPRESSION uncompressed)"))
	data := r.read(path)
	file := piece.File{Hash: sha256.Sum256(data), Size: int64(len(data))}
	for _, some := range [][]string{{"tag", "kg"}, {"absent"}} {
		written, err := r.pool.Transcribe(t.Context(), path, file, to+"/lines", some)
		check(t, err)
		equal(t, written, piece.Hash(sha256.Sum256(r.read(to+"/lines"))))
	}
	_, err := r.pool.Spool(t.Context(), path, file, columns, columns, to+"/sound")
	check(t, err)

	flip(t, path, int64(bytes.Index(data, []byte("right"))))
	_, err = r.pool.Transcribe(t.Context(), path, file, to+"/lines", []string{"tag"})
	requireAltered(t, err)
	_, err = r.pool.Spool(t.Context(), path, file, columns, columns, to+"/rotten")
	requireAltered(t, err)
}
