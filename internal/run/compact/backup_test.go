package compact_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreFindsTheSegmentsThatWereReplacedSinceItsBackup(t *testing.T) {
	c := start(t, 3)
	c.grow("a", "b")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Do("b", "backup", backup)
	if said, _ := c.Braid(c.Context(), "b", "doctor"); !strings.Contains(said, "holds its files until") {
		t.Errorf("the doctor does not tell of the backup:\n%s", said)
	}
	// A segment that the backup does not name is replaced after all that it does, so the sites have judged those by the time that it is freed.
	later := c.run("a", "INSERT OVERWRITE daily PARTITION (day) "+rowsOf(0, 31, 8))
	c.run("a", "CREATE OR REPLACE TABLE daily AS "+rowsOf(0, 0, 9))
	c.awaitFreed(later.Attempt)

	for _, node := range c.Nodes("") {
		c.Must(node.Kill())
		c.Must(os.RemoveAll(filepath.Join(node.Data, "ledger")))
	}
	c.Do("c", "restore", backup, "--config", c.Nodes("c")[0].Config())
	for _, node := range c.Nodes("") {
		c.Must(node.Restart())
	}
	c.check("a", "daily")
}

func TestANewBackupFreesWhatOnlyTheLastOneNamed(t *testing.T) {
	c := start(t, 2)
	table, backup := c.run("a", "CREATE TABLE daily AS "+rowsOf(0, 1, 0)), filepath.Join(t.TempDir(), "backup")
	c.Do("b", "backup", backup)
	later := c.run("a", "CREATE OR REPLACE TABLE daily AS "+rowsOf(0, 1, 1))
	c.run("a", "DROP TABLE daily")
	c.awaitFreed(later.Attempt)
	if sites := c.holders(table.Attempt); len(sites) != 2 {
		t.Fatalf("only %v have the files that the backup names", sites)
	}
	c.Do("a", "backup", backup)
	c.awaitFreed(table.Attempt)
}
