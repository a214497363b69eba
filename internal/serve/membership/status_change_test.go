package membership

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// openManager gives the manager at a/0, with a real ledger, and the handle on that of a node at b.
func openManager(t *testing.T) (*Manager, *ledger.Ledger) {
	t.Parallel()
	c, member, disks := meshtest.Start(t, "a/0", "b/0"), ledgertest.Client(t), new(ledgertest.Disks)
	book := func(node piece.Node) *ledger.Ledger {
		return ledgertest.Open(member, c.Mesh(node).Identity(), disks.At(node.Site()), 2)
	}
	d, err := Open(Config{Mesh: c.Mesh("a/0"), Ledger: book("a/0"), Dir: t.TempDir(), Seats: func(context.Context) []voter.Standing { return nil }})
	if err != nil {
		t.Fatal(err)
	}
	atB := book("b/0")
	serveLog(Config{Mesh: c.Mesh("b/0"), Ledger: atB})
	go ledgertest.Loader{Ledger: atB}.AnswerBarriers(t.Context())
	return d, atB
}

func TestALateCopyOfADrainDoesNotOutdoItsUndo(t *testing.T) {
	d, _ := openManager(t)
	ctx, call := t.Context(), core.Call{User: "ops", ID: "1"}
	_, err := d.Drain(call.Within(ctx), "b", "")
	if err := errors.Join(err, d.Ledger.Answer(ctx, call, false), d.Undrain(ctx, "b")); err != nil {
		t.Fatal(err)
	}
	if _, err := d.Drain(call.Within(ctx), "b", ""); d.Mesh.SiteStanding("b") != mesh.Serving {
		t.Errorf("the late copy gave %v, and the site is %v", err, d.Mesh.SiteStanding("b"))
	}
}

// The mesh remembers a removal that a restored ledger does not.
func TestRowsAtASiteThatHasBeenRemovedAreGivenUpOnlyByForce(t *testing.T) {
	d, atB := openManager(t)
	ctx := t.Context()
	begun, err := atB.Log.BeginLoad(ctx, "t", "b/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("file")}}})
	if err == nil {
		_, err = ledgertest.Loader{Ledger: atB}.CommitLoad(ctx, begun, []piece.Column{{Name: "n", Type: "BIGINT"}}, []piece.Split{{File: piece.File{Size: 1}, Rows: 1}})
	}
	if err != nil {
		t.Fatal(err)
	}
	d.Mesh.Enact(mesh.StatusChange{Name: "b", Standing: mesh.Removed, Count: 1})
	if err := d.Remove(ctx, "b", false); err == nil || !strings.Contains(err.Error(), "--force") {
		t.Errorf("without force: %v", err)
	}
	err = d.Remove(ctx, "b", true)
	if stake, _ := d.Ledger.StakeOf(ctx, "b"); err != nil || len(stake.Rows) > 0 {
		t.Errorf("with force: %v, and it has rows of %v", err, stake.Rows)
	}
}

// The mesh remembers a drain that a restored ledger does not. The site takes no loads until it is undone, so its rows could not be healed.
func TestADrainFromAfterTheBackupCanBeUndone(t *testing.T) {
	d, _ := openManager(t)
	d.Mesh.Enact(mesh.StatusChange{Name: "b", Standing: mesh.Draining, Count: 7})
	if err := d.Undrain(t.Context(), "b"); err != nil || d.Mesh.SiteStanding("b") != mesh.Serving {
		t.Errorf("the undo gave %v, and the site is %v", err, d.Mesh.SiteStanding("b"))
	}
}

func TestARemovalWaitsOnlyForAnOutputThatWasPublishedDuringTheDrain(t *testing.T) {
	d, _ := openManager(t)
	ctx := t.Context()
	j, err := d.Ledger.Submit(ctx, ledger.Spec{RequestID: "long"}, "a", nil, true)
	if err == nil {
		part := piece.Part{Range: piece.Bounds{}.Range(0), Cover: piece.Whole(1), Sites: []piece.Site{"a", "b"}}
		j, err = d.Ledger.Publish(ctx, j.Attempt, j.Epoch, piece.Manifest{Shares: 1, Parts: []piece.Part{part}}, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	for began, want := range map[time.Time]int{j.Ended.Add(-time.Hour): 1, j.Ended.Add(time.Second): 0} {
		held, fresh, err := outputsAt(ctx, d.Ledger, departure{"b", []piece.Site{"a", "c"}}, began)
		if err != nil || fresh != want || len(held) != 1-want {
			t.Errorf("a drain that began %v after the job's end waits for %d outputs, and is refused for %d: %v", began.Sub(j.Ended), fresh, len(held), err)
		}
	}
}

func TestADrainWaitsForTheSuccessorOfTheSecondSitesLearner(t *testing.T) {
	d, _ := openManager(t)
	for phase, waits := range map[voter.Phase]bool{voter.Learning: true, voter.Serving: false} {
		d.Seats = func(context.Context) []voter.Standing {
			return []voter.Standing{
				{Member: voter.Member{Node: "a/0"}, Phase: voter.Serving},
				{Member: voter.Member{Node: "b/0", Learner: true}, Phase: voter.Serving},
				{Member: voter.Member{Node: "b/1", Learner: true}, Phase: phase},
			}
		}
		found, _, err := d.obstacles(t.Context(), glimpse{}, inquiry{Name: "b/0"})
		if err != nil || strings.Contains(strings.Join(found, " "), "copy of the ledger") != waits {
			t.Errorf("while the successor is %v, the drain waits for %q (%v)", phase, found, err)
		}
	}
}

// The mesh remembers the undoing of a drain that a restored ledger still shows.
func TestADrainThatWasUndoneAfterTheBackupCanBeginAgain(t *testing.T) {
	d, _ := openManager(t)
	if _, err := d.Drain(t.Context(), "b", ""); err != nil {
		t.Fatal(err)
	}
	d.Mesh.Enact(mesh.StatusChange{Name: "b", Standing: mesh.Serving, Count: 7})
	if _, err := d.Drain(t.Context(), "b", ""); err != nil || d.Mesh.SiteStanding("b") != mesh.Draining {
		t.Errorf("the drain gave %v, and the site is %v", err, d.Mesh.SiteStanding("b"))
	}
}

func TestASiteIsNotRemovedWhileItsLogHasACommandOrAFailure(t *testing.T) {
	d, atB := openManager(t)
	ctx := t.Context()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	id, err := atB.Log.NewRun(ctx, "t", false)
	must(err)
	found := []tabledb.Finding{{Partition: "day=1", Listed: []tabledb.FoundFile{{Path: 1}}}}
	for _, stage := range []tabledb.Stage{tabledb.Found, tabledb.GaveUp} { // of which the ledger is told nothing
		_, err := atB.Log.Announce(ctx, tabledb.Notice{Run: tabledb.Run{Announcement: id}, Table: "t", Loader: "b/0", Stage: stage, Found: found})
		must(err)
		_, err = d.Drain(ctx, "b", "")
		must(err)
		if err := d.Remove(ctx, "b", false); err == nil || !strings.Contains(err.Error(), "braid forgo t") || d.Mesh.SiteStanding("b") != mesh.Draining {
			t.Fatalf("at stage %d the removal gave %v, and the site is %v", stage, err, d.Mesh.SiteStanding("b"))
		}
	}
	must(atB.Log.Forgo(ctx, "t", tabledb.Waiver{}))
	must(d.Remove(ctx, "b", false))
}
