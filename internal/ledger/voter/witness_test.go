package voter

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/mesh"
)

// Site a stays, and site b is being drained.
func TestADrainingSiteLosesNoCopyBeforeItsWitnessServes(t *testing.T) {
	for text, want := range map[string]string{
		"a/0* b/0?>":            "[a]",
		"a/0* b/0?>-":           "[a b]",
		"a/0* b/0?>!":           "[a b]",
		"a/0* b/0?>- b/1?>~":    "[a]",
		"a/0* b/0?>- b/1?>":     "remove b/0 [a]",
		"a/0* b/0?>~ b/1?>":     "remove b/0 [a]",
		"a/0* b/0> b/1?>~":      "[a]",
		"a/0* b/0> b/1?>":       "remove b/0 [a]",
		"a/0* b/0>":             "remove b/0 [a b]",
		"a/0* b/0> b/1?>-":      "remove b/0 [a b]",
		"a/0? b/0*> b/1?>~":     "promote a/0 [a]",
		"a/0* a/1 b/0>! b/1?>!": "remove b/0 [a b]",
	} {
		_, members := parse(text)
		for i := range members {
			members[i].MayWitness = members[i].Leaving
		}
		step, short := seatingWithWitness([]piece.Site{"a"}, []piece.Site{"b"}, members)
		if got := strings.TrimSpace(fmt.Sprint(step.Act, " ", step.Member.Node, " ", short)); got != want {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}

func (c *cluster) drain(site piece.Site) {
	for _, v := range c.voters {
		v.mesh.Enact(mesh.StatusChange{Name: string(site), Standing: mesh.Draining, Count: 1})
	}
}

func TestADrainingSitesOnlyNodeCanRestoreTheLedgerBetweenItsSeats(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0")
	c.write("a/0", "acknowledged")
	c.awaitDatabase("b/0")
	_, held := c.voters["b/0"].known()
	c.voters["b/0"].seating.Lock() // which keeps it from taking a new seat
	c.drain("b")
	c.until("it has given up its seat", func() bool {
		_, err := os.Stat(c.data("b/0"))
		return errors.Is(err, os.ErrNotExist)
	})
	c.Stop("b/0")
	held.cancel() // so that it refuses an invitation that is waiting
	held.seating.Unlock()
	c.kill("a/0", "a/1", "b/0")

	c.check(Restore(c.data("b/0"), "", "b/0", nil))
	c.start("b/0")
	c.read("b/0", "acknowledged")
	c.settle("b/0", 1)
	if _, err := os.Stat(c.data("b/0") + lastCopySuffix); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a later restore would take the old copy: %v", err)
	}
}

func TestAMemberConfirmsNoWriteThatARestoreThereWouldMiss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0")
	c.write("a/0", "note")
	c.awaitDatabase("b/0")
	memberList, _ := c.voters["b/0"].known()
	confirms := func() bool { return *must(c.voters["b/0"].reach(c.ctx, &milestone{memberList.Era, 2})) }
	c.until("it confirms the write", confirms)
	if c.check(os.WriteFile(c.data("b/0")+lastCopySuffix, nil, 0o600)); confirms() {
		t.Error("it confirms a write while an older database is kept for a restore")
	}
}

func TestANodeKeepsNoAgeingCopyOnceAnotherSiteHasTheWitness(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	c.write("a/0", "note")
	c.awaitDatabase("b/0")
	c.awaitDatabase("c/0")
	c.drain("b")
	c.drain("c")
	c.until("the site without the witness has nothing that a restore would take", func() bool {
		return slices.ContainsFunc([]piece.Node{"b/0", "c/0"}, func(node piece.Node) bool {
			_, err := os.Stat(c.data(node))
			return errors.Is(err, os.ErrNotExist) && !must(copiesIn(c.data(node))).last
		})
	})
	if members := c.settle("a/0", 1); len(members) != 2 {
		t.Errorf("the members are %v; want the voter and one witness", members)
	}
}

// With the third site goes the vote of the second, which then needs a new seat as a learner.
func TestTheSecondSiteCanRestoreTheLedgerWhileAThirdLeaves(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, standing := range []mesh.Standing{mesh.Draining, mesh.Removed} {
		c := startCluster(t, "a/0", "b/0", "c/0")
		c.write("a/0", "acknowledged")
		staying := []piece.Node{"a/0", "c/0"}
		for _, node := range staying {
			c.awaitDatabase(node)
		}
		for _, node := range staying {
			c.voters[node].seating.Lock() // which keeps it from taking a new seat
		}
		for _, v := range c.voters {
			v.mesh.Enact(mesh.StatusChange{Name: "b", Standing: standing, Count: 1})
		}
		var second piece.Node
		c.until("one of the sites that stay has given up its seat", func() bool {
			return slices.ContainsFunc(staying, func(node piece.Node) bool {
				second = node
				_, err := os.Stat(c.data(node))
				return errors.Is(err, os.ErrNotExist)
			})
		})
		for _, node := range staying {
			c.voters[node].cancel() // so that it refuses an invitation that is waiting
			c.voters[node].seating.Unlock()
		}
		c.kill("a/0", "b/0", "c/0")

		c.check(Restore(c.data(second), "", second, nil))
		c.start(second)
		c.read(second, "acknowledged")
	}
}

// A node that was down while a third site left may hear that its seat has gone before it hears of the drain.
func TestASitesOnlyNodeKeepsItsCopyThoughItKnowsOfNoDrain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	c.write("a/0", "acknowledged")
	c.awaitDatabase("c/0")
	c.kill("a/0", "b/0")
	_, held := c.voters["c/0"].known()
	held.end()
	c.check(held.giveUpSeat())
	c.kill("c/0")

	c.check(Restore(c.data("c/0"), "", "c/0", nil))
	c.start("c/0")
	c.read("c/0", "acknowledged")
}
