package ledger_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
)

func noise(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

func TestALargeManifestIsAFileAtTwoSites(t *testing.T) {
	f := setUp(t)
	j, m := f.submit("r", ""), manifest("part", 500)
	for i := range m.Parts {
		m.Parts[i].Sites = []piece.Site{"b", ledgertest.FullSite}
	}
	if _, err := f.Publish(f.ctx, j.Attempt, j.Epoch, m, nil); err == nil || ok(f.Job(f.ctx, j.ID)).State != ledger.Running {
		t.Fatalf("only one site could store the manifest, and publishing gave %v", err)
	}
	m.Parts[0].Sites, m.Detail = []piece.Site{"b", "z"}, []byte("long story")
	j = ok(f.Publish(f.ctx, j.Attempt, j.Epoch, m, []byte("short")))
	all := ok(f.Copies().Contents(f.ctx, j))
	f.same([]any{len(all.Files), slices.Sorted(slices.Values(all.Holders[500].Sites)), j.Output.FilesAt("z")}, []any{501, "[b z]", 2})
	f.same(ok(f.Fate(f.ctx, j.Attempt)).Keeps(all.Files[500].Hash), true)
	stories := func() string {
		return fmt.Sprintf("%s, %s", ok(f.FinalStatus(f.ctx, j, false)), ok(f.FinalStatus(f.ctx, j, true)))
	}

	f.disks.Erase("b")
	f.same([]any{ok(f.Manifest(f.ctx, j)), stories()}, []any{m, "short, long story"})
	f.disks.Erase("z")
	for _, err := range []error{errOf(f.Manifest(f.ctx, j)), errOf(f.OutputTable(f.ctx, "x", j, nil)), errOf(f.Fate(f.ctx, j.Attempt))} {
		f.same([]bool{errors.Is(err, ledger.ErrManifestUnread), errors.Is(err, core.ErrNotFound)}, []bool{true, false})
	}
	f.same(stories(), "short, short")
	ok(f.DropOutput(f.ctx, j.ID, "by ada"))
	f.is(errOf(f.Manifest(f.ctx, j)), core.ErrNotFound)
}

// The counts of parts are those of the reference night's jobs, and the sizes of stories were measured (journal/manifests.md).
func TestANightOfOutputsTakesLittleOfTheLedger(t *testing.T) {
	f := setUp(t)
	draw, sites := mathrand.New(mathrand.NewPCG(1, 2)), []piece.Site{"hamburg", "chicago", "osaka", "mumbai", "santiago", "lagos", "sydney"}
	for n := range 200 {
		parts, finalStatus := 1, 1300
		if n < 50 {
			parts, finalStatus = append([]int{41_000, 7_100, 2_600}, 1400)[min(n, 3)], 2000
		}
		m := manifest(fmt.Sprint(n, "/"), parts)
		for i := range m.Parts {
			order := draw.Perm(len(sites))
			m.Parts[i].Sites = []piece.Site{sites[order[0]], sites[order[1]]}
		}
		m.Detail = noise(finalStatus + 85*parts)
		j := f.submit(fmt.Sprint(n), fmt.Sprint("job", n))
		rounds := f.kv.rounds.Load()
		ok(f.Publish(f.ctx, j.Attempt, j.Epoch, m, noise(finalStatus)))
		if parts == 1 {
			f.same(f.kv.rounds.Load()-rounds, 1)
		}
	}
	size := 0
	for _, kv := range ok(f.kv.Get(f.ctx, "", clientv3.WithPrefix())).Kvs {
		size += len(kv.Key) + len(kv.Value)
	}
	if t.Log(size, "bytes"); size > 1_000_000 {
		t.Errorf("200 jobs take %d bytes of the ledger", size)
	}
}
