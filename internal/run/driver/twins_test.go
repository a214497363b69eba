package driver

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
)

// M3652
func TestAJobDoesNotCountAFileThatTwoSitesHaveConfirmed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		published []piece.Site
		owing     piece.Site
		sealed    bool
	}{
		"both are published":   {[]piece.Site{"b", "a"}, "a", false},
		"one is published":     {[]piece.Site{"a"}, "b", false},
		"the other is sealed":  {[]piece.Site{"a"}, "b", true},
		"neither is published": {},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNight(t, "b/0")
			n.commit(n.begin("b", "t", "day=2020-01-01", 10, plain), 10)
			offer := tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("twin"), Partition: "day=2020-01-01", Fingerprint: tabledb.Fingerprint{Content: piece.Name("rows")}}}}
			for _, site := range []piece.Site{"a", "b"} {
				n.commit(sure(n.books[site].Log.BeginLoad(t.Context(), "t", piece.Node(site+"/0"), offer)), 100)
			}
			if c.sealed {
				sure(0, n.books["b"].Log.Seal(t.Context(), "t", "day=2020-01-01"))
			}
			for _, site := range c.published {
				n.flush(site, "t")
			}
			n.answer("b/0")
			j, _ := n.run("FROM t, u")
			a := n.drive(j)
			if c.owing == "" {
				j = n.until(j, "it starts again", func(now ledger.Job) bool { return now.Attempt != a.record.Attempt })
				a.cancel()
				a = n.drive(j)
			}
			n.awaitWait(a, "site "+string(c.owing))
			meshtest.Eventually(t, "it names the twin", func() bool { return strings.Contains(a.unanswered().remedy, "has the same bytes as") })

			for _, site := range []piece.Site{"a", "b"} { // the user says that they are two files
				sure(0, n.books[site].Log.Forgo(t.Context(), "t", tabledb.Waiver{}))
			}
			if _, rows := n.finalInput(j); rows != "212 and 2" {
				t.Errorf("it reads %s rows", rows)
			}
		})
	}
}
