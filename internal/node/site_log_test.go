package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/node"
)

// The lone node keeps its splits, so only the debt stands between the job and a short answer.
func TestASiteThatHasLostItsLogHoldsJobsUntilItsFilesAreLoadedAgain(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(3, 1), 1000, 2)
	loadRows(c, "t", "a", "b", "c")
	c.Check(c.Submit("a", "SELECT count(*) FROM t"))
	heal := c.Fault("cut: c")
	c.Load("c", "t", "SELECT -1::BIGINT AS k, 0::BIGINT AS v, 'confirmed in the dark' AS note")
	back := c.Fault("kill: c")
	c.Must(os.RemoveAll(node.Config{Data: c.Nodes("c")[0].Data}.SiteLogDir()))
	heal()
	back()

	job := c.Submit("a", "SELECT count(*), min(k) FROM t")
	awaitHoldUp(t, c, "a", job, "site c may have lost its newest loads")
	c.Do("c", "load", "--append", "t", c.Data[len(c.Data)-1].Dir)
	c.Do("c", "forgo", "t")
	c.Check(job)
}

func TestALoadThatADarkSiteHasConfirmedOutlivesARestore(t *testing.T) {
	t.Parallel()
	c, backup := labtest.StartShaped(t, labtest.Sites(3, 1), 1000, 2), filepath.Join(t.TempDir(), "backup")
	loadRows(c, "t", "a", "b", "c")
	c.Check(c.Submit("a", "SELECT count(*) FROM t"))
	heal := c.Fault("cut: c")
	c.Load("c", "t", "SELECT -1::BIGINT AS k, 0::BIGINT AS v, 'confirmed in the dark' AS note")
	c.Do("a", "backup", backup)
	c.Must(cluster.Each(c.Nodes(""), (*cluster.Node).Kill))
	heal()

	config, err := node.ReadConfig(c.Nodes("a")[0].Config())
	c.Must(err)
	saved, err := os.Open(backup)
	c.Must(err)
	defer saved.Close()
	c.Must(node.Restore(config, saved))
	c.Must(cluster.Each(c.Nodes(""), (*cluster.Node).Restart))
	c.Check(c.Submit("a", "SELECT count(*), min(k) FROM t"))
}
