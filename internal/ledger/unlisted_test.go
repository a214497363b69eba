package ledger_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// These tests write records as 571efa79 did, which kept no debts.

// patch sets some fields of a record, and makes a new version of table t.
func (f fixture) patch(key string, fields map[string]any) {
	record := map[any]any{}
	if kvs := ok(f.kv.Get(f.ctx, key)).Kvs; len(kvs) > 0 {
		ok(0, codec.Canonical.Unmarshal(kvs[0].Value[1:len(kvs[0].Value)-8], &record))
	}
	for name, value := range fields {
		record[name] = value
	}
	ok(f.kv.Put(f.ctx, key, kv.Stored(key, append([]byte{1}, ok(codec.Canonical.Marshal(record))...))))
	version := "version/" + idOfT()
	ok(f.kv.Put(f.ctx, version, string(ok(f.kv.Get(f.ctx, version)).Kvs[0].Value)))
}

func idOfT() string {
	id := piece.Name("t")
	return fmt.Sprintf("%x", id[:8])
}

func TestAFailureWithoutADebtHoldsItsPartitionsUntilTheyAreForgoneOrSealed(t *testing.T) {
	days := []string{january(3), january(4)}
	command := map[string]any{"Site": "a", "Roots": []uint32{1}, "Arguments": 1, "Places": []uint32{2}, "ByName": map[string]any{"Digest": 3, "Hashes": []uint32{4}}}
	with := func(fields map[string]any) map[string]any {
		maps.Copy(fields, command)
		return fields
	}
	for name, fail := range map[string]func(f fixture){
		"a setback": func(f fixture) {
			failedLoad := with(map[string]any{"At": time.Now(), "Partitions": days, "Since": 1, "Announcement": f.NewRun(f.ctx, "t")})
			f.patch("table/"+idOfT(), map[string]any{"Lacks": []any{failedLoad}, "Borrowed": map[string]int{"a": 1}})
		},
		"an open announcement": func(f fixture) {
			id := f.NewRun(f.ctx, "t")
			partitions := []map[string]any{{"Name": days[0]}, {"Name": days[1], "Repeated": true}}
			f.patch("load/"+idOfT()+"/"+string(id), with(map[string]any{"ID": id, "Announcement": id, "Loader": "a/0", "Announces": true, "Searched": true, "Partitions": partitions}))
			f.prepare(sitelog.Epoch{})
			f.command(1).tell(tabledb.Loaded, days...)
			f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: days[0]}), core.ErrInvalid)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", january(2)})
			fail(f)
			f.command(1).tell(tabledb.GaveUp, days[0])
			f.same(len(f.command(1).succeed(days...).Owing) > 0, true)
			f.same(f.owed("a"), days)
			f.is(f.Forgo(f.ctx, "t", "a", tabledb.Waiver{Loader: "dock"}), core.ErrInvalid)
			ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{Partitions: days[:1]}))
			f.same(f.owed("a"), days[1:])
			ok(0, f.SealDespiteFailure(f.ctx, "t", tabledb.Seal{Site: "a", Partition: days[1]}))
			f.same(len(f.owed("a")), 0)
		})
	}
}
