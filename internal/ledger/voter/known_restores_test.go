package voter

import (
	"os"
	"path/filepath"
	"testing"

	"braid/internal/lab/tier"
)

func TestARestoreOverrulesJustThoseThatItsNodeHasHeardOf(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startAlone(t)
	restore := func() Origin {
		c.kill("a/0")
		c.check(c.restoreOwn("a/0"))
		c.start("a/0")
		c.read("a/0", "first")
		memberList, _ := c.voters["a/0"].known()
		return memberList.Origin
	}
	ofFormat10, heardOf := Origin{Era: 100, RestoredAt: "b/0"}, Origin{Era: 200, RestoredAt: "c/0"}
	inUse := Origin{Era: 300, RestoredAt: "b/0", Knew: heardOf.name()}
	c.check(os.WriteFile(filepath.Join(filepath.Dir(c.data("a/0")), eraFile), []byte("100"), 0o600))
	first, second := restore(), restore()
	c.voters["a/0"].remember(inUse)
	third := restore()
	for why, holds := range map[string]bool{
		"a restore overrules the cluster's first ledger": first.overrules(Origin{}),
		"and one that an earlier release had met":        first.overrules(ofFormat10) && third.overrules(ofFormat10),
		"and its own node's last":                        second.overrules(first),
		"but none that the node has missed":              !second.overrules(inUse) && !second.overrules(heardOf),
		"even from the minute of its own last":           !second.overrules(Origin{Era: first.Era, RestoredAt: "b/0"}),
		"until the node has met it":                      third.overrules(inUse) && third.overrules(heardOf),
		"the ledger knows that no backup was restored":   c.voters["a/0"].FromOwnCopy(),
	} {
		if !holds {
			t.Error("not so:", why)
		}
	}
}
