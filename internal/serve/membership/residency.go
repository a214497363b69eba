package membership

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger"
)

// checkRegions refuses the drain of a site if a region would be left with one site, or the heir may not have some of its rows.
func checkRegions(ctx context.Context, l *ledger.Ledger, p departure, heir piece.Site) error {
	rules, err := ledger.ResidencyOf(l).Rules(ctx)
	if err != nil || len(rules.ByTable) == 0 {
		return err
	}
	isLeftShort := func(region piece.Region) bool {
		return slices.Contains(region.Sites, p.leaving) && len(region.Among(p.staying)) < 2
	}
	for _, table := range slices.Sorted(maps.Keys(rules.ByTable)) {
		if region := rules.OfTable(table).Whole(); isLeftShort(region) {
			return refuse("%v, and outputs need two of those sites; first add one with `braid declare %s --stay-in`", region, table)
		}
	}
	kept, badOutput := l.KeptJobs(ctx)
	for _, j := range kept {
		if region := ledger.RegionsOf(rules, j).Whole(); isLeftShort(region) {
			return refuse("in the output of job %s, %v, and it needs two of those sites; first drop it, or add a site to those rules", j.ID, region)
		}
	}
	moves, badLoad := l.MovesFrom(ctx, p.leaving)
	for _, move := range moves {
		if region := rules.OfLoad(move.Load); heir != "" && !region.Allows(heir) {
			return refuse("%s cannot be the heir of %s, since %v", heir, p.leaving, region)
		}
	}
	return cmp.Or(badOutput, badLoad)
}
