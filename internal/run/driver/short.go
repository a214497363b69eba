package driver

import (
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/plan"
)

// littleRead is about what one slot maps in a second.
const littleRead = 16 << 20

// readsLittle reports whether every site should have mapped its input to a query in a moment.
func readsLittle(atlas *job.Atlas, query plan.Query) bool {
	read := map[piece.Site]int64{}
	for _, table := range query.Tables {
		for _, at := range table.Sites {
			if read[at.Site] += at.Bytes; read[at.Site] > littleRead*int64(max(atlas.Bulletin(at.Site).Slots, 1)) {
				return false
			}
		}
	}
	return query.Program == nil // no statistics say what one writes
}
