package site

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/kernel"
	"braid/internal/lab/garble"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/source/origin"
	"braid/internal/storage/store"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	os.Exit(m.Run())
}

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// FuzzDirectives has a real worker obey whatever passes the check. Tasks may
// fail, but the node may not panic, and no name may lead out of its store.
func FuzzDirectives(f *testing.F) {
	const owner = "job-1-1-x"
	file := piece.File{Hash: sha256.Sum256([]byte("rows")), Size: 4}
	inputs := []lead.Input{{File: file, From: []piece.Node{"a/1"}}}
	for op := lead.Map; op <= lead.Reuse; op++ {
		f.Add(ok(mesh.Codec{}.Marshal(lead.Directive{Start: []lead.Task{{
			ID: 1, Op: op, Owner: owner, Inputs: inputs, To: "b", Outputs: []lead.Label{{Attempt: owner}}, Bounds: piece.Bounds{{1}}, Recipe: new(piece.ID),
			Stage: &piece.Stage{Sides: make([]piece.Side, 1)}, Wholes: []lead.Whole{{Parts: inputs}}, Product: &lead.Product{Recipe: []piece.File{file}},
		}}})), uint64(0))
	}
	inPlace := []piece.Split{{File: file, Origin: &piece.Origin{Name: "/x", InPlace: true}}}
	for _, d := range []lead.Directive{
		{Start: []lead.Task{{Op: lead.Map, Owner: owner, Stage: &piece.Stage{}, Outputs: make([]lead.Label, 1), InPlace: inPlace}}, Cancel: []uint64{1}},
		{Start: []lead.Task{{Op: lead.Map, Owner: owner, Stage: &piece.Stage{}, Outputs: make([]lead.Label, 1), InPlace: make([]piece.Split, 1)}}},
		{Start: []lead.Task{{Op: lead.Confirm, Owner: "../..", Inputs: inputs}}},
		{Release: []lead.Release{{Owner: "../.."}, {Owner: owner, Holds: []lead.Hold{{Owner: owner, File: file}}}}},
		{Carry: map[piece.Site]lead.Carriage{"b": {Known: order.Link{Rate: 1, RTT: time.Second}, Number: 1, Of: 2}}, Probed: []piece.Site{"b"}, Probe: 1 << 20},
	} {
		f.Add(ok(mesh.Codec{}.Marshal(d)), uint64(0))
	}

	dir, cluster := f.TempDir(), meshtest.Start(f, "a/0", "b/0")
	files, pool := ok(store.Open(filepath.Join(dir, "store"))), kernel.NewPool(kernel.Config{Slots: 1, Dir: f.TempDir()})
	defer pool.Close()
	w := NewWorker(cluster.Mesh("a/0"), files, pool, ok(origin.Open(origin.Config{})), 1)
	defer w.carrier.Close()
	defer NewWorker(cluster.Mesh("b/0"), ok(store.Open(f.TempDir())), pool, nil, 1).carrier.Close()
	f.Fuzz(func(t *testing.T, data []byte, draw uint64) {
		var d lead.Directive
		if (mesh.Codec{}).Unmarshal(data, &d) != nil {
			return
		}
		if garble.Fields(&d, draw); d.Check() != nil {
			return
		}
		ok(0, files.Put(store.Hold{Owner: owner, File: file}, strings.NewReader("rows")))
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		s := &shift{Worker: w, links: links{carrier: w.carrier}}
		s.obey(ctx, d)
		s.tasks.Wait()
		s.links.changes()
		w.inventory.takeNews()
		if beside := ok(os.ReadDir(dir)); len(beside) != 1 {
			t.Errorf("where the store was, there is now %v", beside)
		}
	})
}
