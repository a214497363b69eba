package tabledb

// This file finds the committed loads that have the files of open ones. Each waiting job asks that at every change of
// the log, so the answer must not take a walk through the tail or the table.

import (
	"sync"

	"braid/internal/base/piece"
)

// A filesIndex has the position of the last load with each value of Load.Files, among a log's loads up to a position.
type filesIndex struct {
	mu   sync.Mutex
	last map[piece.ID]piece.Position
	upTo piece.Position
	// judged is the newest version that any of those loads was judged against.
	judged int64
}

// extend begins anew once most of its entries are of loads that have been trimmed. It needs the lock.
func (x *filesIndex) extend(tail Tail) {
	if x.last == nil || len(x.last) > 2*len(tail.Loads) && tail.Position >= x.upTo {
		x.last, x.upTo, x.judged = map[piece.ID]piece.Position{}, 0, 0
	}
	fresh := tail.After(x.upTo)
	for i := range fresh {
		x.last[fresh[i].Files], x.upTo = fresh[i].Positions.Last, fresh[i].Positions.Last
		x.judged = max(x.judged, fresh[i].Judged)
	}
}

// NewestJudged is no older than any version of the table that one of a tail's loads was judged against.
func (in *Intake) NewestJudged(tail Tail) int64 {
	x := &in.mirrorOf(tail.ID).files
	x.mu.Lock()
	defer x.mu.Unlock()
	x.extend(tail)
	return x.judged
}

// LoadsRepeating has the loads of a table and of the site's tail that may be or repeat one of some others. Those are
// given by their ids and their Files. The tail's loads come after the table's version, as in WithTail.
func (in *Intake) LoadsRepeating(t Table, tail Tail, others map[piece.Owner]piece.ID) []Load {
	x := &in.mirrorOf(tail.ID).files
	x.mu.Lock()
	defer x.mu.Unlock()
	x.extend(tail)
	var confirmed []Load
	since := t.Version
	for id, files := range others {
		since = min(since, versionIn(id))
		if at, found := x.last[files]; found {
			confirmed = append(confirmed, tail.Within(Span{at - 1, at})...)
		}
	}
	t.Loads = recentLoads(t, since)
	return WithTail(t, confirmed).Loads
}
