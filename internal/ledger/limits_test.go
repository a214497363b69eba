package ledger_test

import (
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

func TestADropTakesMoreSealsThanAWriteCouldName(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"f", "batch=first"})
	version := string(ok(f.kv.member.Get(f.ctx, "version/", clientv3.WithPrefix())).Kvs[0].Key)
	for _, site := range []piece.Site{"a", "b", "c"} {
		var puts []clientv3.Op
		for i := range 1700 { // whose keys pass the test voter's limit of 1.5 MiB
			seal := tabledb.Seal{Site: site, Partition: fmt.Sprint("batch=", strings.Repeat("x", 1000), i)}
			puts = append(puts, kv.Putting(fmt.Sprintf("seal/%s/%s/%s", path.Base(version), site, seal.Partition), seal))
		}
		for some := range slices.Chunk(puts, 500) {
			ok(f.kv.member.Txn(f.ctx).Then(append(some, kv.Putting(version, true))...).Commit())
		}
	}
	sealsBySite := func() map[piece.Site]int {
		counts := map[piece.Site]int{}
		for _, seal := range ok(f.Table(f.ctx, "t")).Seals {
			counts[seal.Site]++
		}
		return counts
	}
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Site: "b"}, 0))
	f.same(sealsBySite(), map[piece.Site]int{"a": 1700, "c": 1700})
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, 0))
	f.load("t", "a", file{"g", "batch=first"})
	f.same(sealsBySite(), map[piece.Site]int{})
}

func TestOnlyTheMarkedKeysAreDeletedAmongOthers(t *testing.T) {
	f, keys := setUp(t), []string{"k/a", "k/a0", "k/a1", "k/b", "k/c"}
	for marks := range 1 << len(keys) {
		goes, change := map[string]bool{}, new(kv.Txn)
		for i, key := range keys {
			goes[key] = marks>>i&1 == 1
			ok(f.kv.member.Put(f.ctx, key, ""))
		}
		change.DeleteAmong(goes)
		ok(f.kv.member.Txn(f.ctx).Then(change.Writes...).Commit())
		for _, key := range keys {
			f.same(ok(f.kv.member.Get(f.ctx, key)).Count == 0, goes[key])
		}
	}
}

func TestAWriteThatIsTooLargeIsRefusedForGood(t *testing.T) {
	f := setUp(t)
	for _, size := range []int{2 << 20, kv.MostBytes + 1} { // the test voter refuses the first, and the second is never sent
		noise := make([]byte, size)
		rand.Read(noise)
		err := core.NewCollection[[]byte](&f.Ledger.Core, "noise").Put(f.ctx, "key", noise)
		if f.is(err, core.ErrInvalid); !ledger.IsFinal(err) {
			t.Errorf("%v is worth another try", err)
		}
	}
}
