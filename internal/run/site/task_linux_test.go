package site

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/kernel"
	"braid/internal/kernel/duck"
	"braid/internal/mesh/meshtest"
	"braid/internal/source/origin"
	"braid/internal/storage/store"
)

// mapOverPassingDamage runs a map whose split has a wrong letter until the map has written its rows,
// and is sound again when the node checks it. The split's time does not change.
func mapOverPassingDamage(t *testing.T, setByte func(split *os.File, at int64, to byte)) error {
	dir, source := t.TempDir(), filepath.Join(t.TempDir(), "split")
	db := ok(duck.Open("SET threads = 1"))
	defer db.Close()
	if err := db.Exec("COPY (SELECT 'right' AS tag) TO '" + source + "' (FORMAT parquet, COMPRESSION uncompressed)"); err != nil {
		t.Fatal(err)
	}
	data := ok(os.ReadFile(source))
	file := piece.File{Hash: sha256.Sum256(data), Size: int64(len(data))}
	files, pool := ok(store.Open(dir)), kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	if err := files.Put(store.Hold{Owner: "load", File: file, Durable: true}, bytes.NewReader(data)); err != nil {
		t.Fatal(err)
	}
	split := ok(os.OpenFile(filepath.Join(dir, "kept", "load", file.Hash.String()), os.O_RDWR, 0))
	defer split.Close()
	modified := ok(split.Stat()).ModTime()
	setLetter := func(to byte) {
		setByte(split, int64(bytes.Index(data, []byte("right"))), to)
		if err := os.Chtimes(split.Name(), modified, modified); err != nil {
			t.Error(err)
		}
	}

	w := NewWorker(meshtest.Start(t, "a/0").Mesh("a/0"), files, pool, ok(origin.Open(origin.Config{})), 1)
	defer w.carrier.Close()
	setLetter('n')
	w.spill.space = func() (free, scratch int64) { // the guard's last look comes between the map and the check
		if len(ok(filepath.Glob(filepath.Join(dir, "tmp", "*", "*")))) > 0 {
			setLetter('r')
		}
		return 1 << 40, 0
	}
	columns := []piece.Column{{Name: "tag", Type: "VARCHAR"}}
	stage := &piece.Stage{Sides: []piece.Side{{Scan: &piece.Scan{Table: "t", Columns: columns}, Map: "SELECT tag FROM input", Columns: columns}}}
	task := lead.Task{Op: lead.Map, Owner: "job", Stage: stage, Inputs: []lead.Input{{File: file}}, Outputs: make([]lead.Label, 1)}
	err := w.compute(t.Context(), task, borrowers+"1", new(kernel.Switch), new(taskTimes))
	if problem := files.Verify(file.Hash); problem != nil {
		t.Fatalf("the split was not sound in the end: %v", errors.Join(problem, err))
	}
	return err
}

func TestAMapWhoseSplitIsMendedBeforeTheCheckIsDoneAgain(t *testing.T) {
	err := mapOverPassingDamage(t, func(split *os.File, at int64, to byte) { ok(split.WriteAt([]byte{to}, at)) })
	if err == nil || !strings.Contains(err.Error(), "wrote to the file") || faultOf(err) != lead.Lost {
		t.Errorf("a map that read a wrong letter ended with %v", err)
	}
}
