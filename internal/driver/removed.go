package driver

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/mesh"
	"braid/internal/piece"
)

// strandedAfter lets a job that has just been started over find the pieces that it has already made of a removed site's rows.
const strandedAfter = 10 * time.Second

// failIfStranded ends a job that waits while its input has rows at a site that has been removed, and so can never
// answer. The site was removed by force after the pin, or the ledger was restored from before it was retired.
func (a *attempt) failIfStranded() {
	sites, now := a.rereading.loadedAt, a.term.now()
	i := slices.IndexFunc(sites, func(s piece.Site) bool { return a.term.Mesh.SiteStanding(s) == mesh.Removed })
	switch {
	case i < 0 || !a.heldUp:
		a.strandedAt = 0
	case a.strandedAt == 0:
		a.strandedAt = now
	case now-a.strandedAt > strandedAfter:
		a.strandedAt = now
		reason := fmt.Sprintf("its input has rows at site %s, which has been removed; do what `braid doctor` says, if anything, and then `braid retry %s`", sites[i], a.record.ID)
		a.term.work.Go(func() { a.fail(reason) })
	}
}
