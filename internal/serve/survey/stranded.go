package survey

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// Stranded names, for each removed site, the tables that still have rows there. That is so
// when the ledger has been restored from a backup that was made before the site was retired.
type Stranded map[piece.Site][]string

func (s *Surveyor) findStranded(ctx context.Context, _ Stranded) (Stranded, error) {
	tables, err := s.Ledger.Local().Tables(ctx)
	stranded := Stranded{}
	for _, table := range tables {
		for _, h := range table.Holdings() {
			if s.Mesh.SiteStanding(h.Site) == mesh.Removed {
				stranded[h.Site] = append(stranded[h.Site], table.Name)
			}
		}
	}
	return stranded, err
}

func (s Stranded) tell(tell tell) {
	for _, site := range slices.Sorted(maps.Keys(s)) {
		tell(Failure, fmt.Sprintf("restore a backup from after its removal, if there is one; or else `braid remove %s --force` drops those rows, and their files can be loaded at another site", site),
			"site %s has been removed, but the ledger has rows there, so jobs that need them fail; the tables: %s", site, few(s[site]))
	}
}
