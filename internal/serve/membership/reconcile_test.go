package membership

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// lead runs a lead's duties until the test ends.
func lead(t *testing.T, d *Manager) {
	var leading sync.WaitGroup
	t.Cleanup(leading.Wait)
	leading.Go(func() { d.Lead(t.Context()) })
}

// restoreDrain leaves the ledger with a drain that the mesh knows to have been undone.
func restoreDrain(t *testing.T, d *Manager, name string) {
	d.Mesh.Enact(mesh.StatusChange{Name: name, Standing: mesh.Serving, Count: 2})
	if err := d.statusChanges.Put(t.Context(), name, statusChange{StatusChange: mesh.StatusChange{Name: name, Standing: mesh.Draining, Count: 1}}); err != nil {
		t.Fatal(err)
	}
}

func TestALeadGivesARestoredLedgerTheMeshsLaterStatusChanges(t *testing.T) {
	d, _ := openManager(t)
	lead(t, d)
	restoreDrain(t, d, "a/1")
	d.Mesh.Enact(mesh.StatusChange{Name: "a/2", Standing: mesh.Draining, Count: 3}, mesh.StatusChange{Name: "a/3", Standing: mesh.Removed, Count: 4})
	meshtest.Eventually(t, "the ledger agrees", func() bool {
		leaving, _ := d.Ledger.LeavingNodes(t.Context(), "a")
		return slices.Equal(leaving, []piece.Node{"a/2", "a/3"})
	})
}

func TestASiteWhoseDrainWasUndoneAfterTheBackupCountsAsStaying(t *testing.T) {
	_, d, _ := openSigners(t)
	restoreDrain(t, d, "a")
	restoreDrain(t, d, "b")
	if obstacles, err := d.Drain(t.Context(), "c", ""); err != nil || len(obstacles) > 0 {
		t.Errorf("the drain waits for %q (%v)", obstacles, err)
	}
}

func TestTheLedgerTellsOfASiteThatNoMeshRemembers(t *testing.T) {
	for name, record := range map[string]func(context.Context, *ledger.Ledger) error{
		"by its record": func(ctx context.Context, l *ledger.Ledger) error {
			_, err := tabledb.MergeMembership(ctx, &l.TableDB, core.Membership{Sites: []piece.Site{"d"}})
			return err
		},
		"by a table from before disk format 9": func(ctx context.Context, l *ledger.Ledger) error {
			return l.Declare(ctx, "t", tabledb.Declaration{Sites: []piece.Site{"d"}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, _ := openManager(t)
			if err := record(t.Context(), d.Ledger); err != nil {
				t.Fatal(err)
			}
			lead(t, d)
			meshtest.Eventually(t, "the mesh knows the site", func() bool { return slices.Contains(d.Mesh.Sites(), "d") })
			if _, err := d.Drain(t.Context(), "e", ""); err == nil || !strings.Contains(err.Error(), "the sites are [a b d]") {
				t.Errorf("the drain of an unknown site gave %v", err)
			}
		})
	}
}
