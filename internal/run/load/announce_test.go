package load

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/pki"
)

func TestALoadOfOnePartitionDoesNotWaitForTheNoticeOfItsSearch(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	profile := client.Profile{Authority: string(pki.PEM(authority.Certificate())), Addresses: []string{"127.0.0.1:1"}}
	refuse := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	unanswered, err := client.New(profile, client.Options{Dial: refuse, Patience: time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	top := t.TempDir()
	day := filepath.Join(top, "day=2024-03-01")
	if err := errors.Join(os.Mkdir(day, 0o700), os.WriteFile(filepath.Join(day, "rows.csv"), []byte("n\n1\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for path, waits := range map[string]bool{day: false, top: true} {
		n := &notice{client: unanswered, paths: []string{path}}
		n.request(api.LoadStage_SEARCHING)
		if _, err := n.found.find(n.paths); err != nil {
			t.Fatal(err)
		}
		n.tellFound(t.Context())
		if err := n.awaitNarrowing(); (err != nil) != waits {
			t.Errorf("a load of %s gave %v while its notice had no answer", path, err)
		}
	}
}
