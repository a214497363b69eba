package site

import (
	"maps"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/replica"
)

// A stock counts the synced files that each load and job has at the site, as the lead's audit finds them.
type stock struct {
	files    map[piece.Owner]int // as of the last whole walk, and the looks since; nil before the first
	version  uint64
	lent     bool                // files has been handed out, and must be copied before it is changed
	counting map[piece.Owner]int // since that walk ended
}

func (s *stock) note(found replica.Findings) {
	changed := false
	if s.counting == nil {
		s.counting = map[piece.Owner]int{}
	}
	for _, f := range found.Owners {
		if count(s.counting, f); s.files != nil && s.files[f.Owner] != f.Files {
			if s.lent {
				s.files, s.lent = maps.Clone(s.files), false
			}
			count(s.files, f)
			changed = true
		}
	}
	if found.WalkEnded {
		s.files, s.lent, s.counting, changed = s.counting, false, nil, true
	}
	if changed {
		s.version = max(s.version+1, uint64(time.Now().UnixNano())) // so that no two terms have the same
	}
}

func count(files map[piece.Owner]int, f replica.Finding) {
	if files[f.Owner] = f.Files; f.Files == 0 {
		delete(files, f.Owner)
	}
}

// Stock says how many different synced files each owner has on the site's live nodes, without asking them. It is
// some seconds behind. The version changes when any count may have, and is 0 until this node, as the
// lead, has seen all files. The map must not be changed.
func (o *LeadService) Stock() (files map[piece.Owner]int, version uint64) {
	t := o.term.Load()
	if t == nil {
		return nil, 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stock.lent = true
	return t.stock.files, t.stock.version
}
