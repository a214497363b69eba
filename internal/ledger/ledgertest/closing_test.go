package ledgertest

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestAReadThatOutlivesItsTestGetsAnError(t *testing.T) {
	var client *clientv3.Client
	t.Run("the owner", func(t *testing.T) {
		client = Client(t)
		if _, err := client.Put(t.Context(), "key", "value"); err != nil {
			t.Fatal(err)
		}
	})
	if _, err := client.Get(t.Context(), "key", clientv3.WithSerializable()); err == nil {
		t.Error("a stopped member answers a read")
	}
	if _, err := client.Txn(t.Context()).Then(clientv3.OpGet("key", clientv3.WithSerializable())).Commit(); err == nil {
		t.Error("a stopped member answers a transaction")
	}
}
