package service_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

func TestOnlyAnAdministratorDropsWhatCannotBeDecoded(t *testing.T) {
	c := start(t, "a/0")
	admin, eve := c.admin("a"), c.user("eve", "submit")
	must(c.load("a", "t", write(t.TempDir(), "0.csv", "k\n1\n")))
	job := c.submit(eve, "report")
	c.publish(job, []piece.Node{"a/0"}, []byte("rows"))
	must(admin.Submit(c.ctx, &api.SubmitRequest{Sql: "CREATE VIEW v AS SELECT 1"}))
	for prefix, req := range map[string]*api.DropRequest{
		"load/": {Subject: &api.DropRequest_Table{Table: "t"}}, "defined/public/name/": {Subject: &api.DropRequest_Table{Table: "v"}},
		"job/kept/" + job.Id: {Subject: &api.DropRequest_Output{Output: job.Id}},
	} {
		key := string(must(c.etcd.Get(c.ctx, prefix, clientv3.WithPrefix())).Kvs[0].Key)
		must(c.etcd.Put(c.ctx, key, kv.Stored(key, []byte{1, 0xff})))
		if prefix == "load/" { // or the node would go by what it has read before
			version := must(c.etcd.Get(c.ctx, "version/", clientv3.WithPrefix())).Kvs[0]
			must(c.etcd.Put(c.ctx, string(version.Key), string(version.Value)))
		}
		if err := eve.Drop(c.ctx, req); err == nil {
			t.Errorf("%s: an analyst has dropped it", key)
		}
		if err := admin.Drop(c.ctx, req); err != nil || must(c.etcd.Get(c.ctx, key)).Count > 0 {
			t.Errorf("%s is still there: %v", key, err)
		}
	}
	wantCode(t, "a table that is gone", admin.Drop(c.ctx, &api.DropRequest{Subject: &api.DropRequest_Table{Table: "v"}}), connect.CodeNotFound)
}

func TestLargeViewsDoNotSwellEveryListing(t *testing.T) {
	c := start(t, "a/0")
	for i := range 25 {
		view := ledger.Definition{Definition: ddl.Definition{Kind: ddl.View, Schema: ddl.Public, Name: fmt.Sprint("v", i), Query: "SELECT 1"}}
		if i > 0 {
			view.Columns = []piece.Column{{Name: strings.Repeat("x", 4<<20), Type: "INTEGER"}}
		}
		must(0, core.NewCollection[ledger.Definition](&c.ledger.Core, "draft").Put(c.ctx, "v", view))
		stored, key := must(c.etcd.Get(c.ctx, "shelf/draft/v")).Kvs[0].Value, "defined/public/name/"+view.Name
		must(c.etcd.Put(c.ctx, key, kv.Stored(key, stored[:len(stored)-len(kv.Stored("", nil))])))
	}
	listing := must(c.admin("a").Catalog(c.ctx, new(api.CatalogRequest)))
	if size := proto.Size(listing); size > 65<<20 || len(listing.Relations) != 25 || listing.Relations[0].Definition != "SELECT 1" {
		t.Errorf("%d relations take %d bytes, and the first is %.100v", len(listing.Relations), size, listing.Relations[0])
	}
}
