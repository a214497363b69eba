package plan

import (
	"braid/internal/base/piece"
	"braid/internal/plan/rel"
)

// Summarize adds up the splits of one table at one site, as the ledger does for a job.
func Summarize(site piece.Site, splits []piece.Split) SiteStats {
	sum := addUp(rel.Each(splits, func(s piece.Split) SiteStats { return SiteStats{Rows: s.Rows, Bytes: s.Size, Stats: s.Stats} })...)
	sum.Site = site
	return sum
}

// Storable is the type that a column has once it is stored.
var Storable = storable
