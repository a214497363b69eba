package voter

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"braid/internal/lab/tier"
	"braid/internal/mesh"
)

func TestAWriteWaitsForTheSiteThatHasFewVotes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0")
	book := c.voters["a/0"].Ledger()
	c.Cut("a", "b")
	c.write("a/0", "note")
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if book.AwaitSecondSite(brief) == nil {
		t.Fatal("a write was taken to be at a site that is cut off")
	}
	c.Heal()
	c.check(book.AwaitSecondSite(c.ctx))
}

func TestANodeThatHasForgottenASiteLearnsOfItFromTheLedger(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0")
	c.kill("a/0", "a/1", "b/0")
	m := c.Restart("a/0", func(config *mesh.Config) {
		config.PeersFile = ""
		config.Peers = slices.DeleteFunc(config.Peers, func(m mesh.Member) bool { return m.Node.Site() == "b" })
	})
	v, err := Start(m, Config{Dir: c.data("a/0")})
	c.check(err)
	defer v.Close()
	if sites := m.Sites(); len(sites) != 2 {
		t.Fatalf("it knows the sites %v", sites)
	}
}

func TestARestoredLedgerKnowsTheSitesThatItHad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0")
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	c.kill("a/0", "a/1", "b/0")
	c.check(Restore(c.data("a/0"), "", "a/0", &backup))
	m := c.Restart("a/0", func(config *mesh.Config) {
		config.PeersFile = ""
		config.Peers = slices.DeleteFunc(config.Peers, func(m mesh.Member) bool { return m.Node.Site() == "b" })
	})
	v, err := Start(m, Config{Dir: c.data("a/0")})
	c.check(err)
	defer v.Close()
	if sites := m.Sites(); len(sites) != 2 {
		t.Fatalf("it knows the sites %v", sites)
	}
}
