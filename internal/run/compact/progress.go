package compact

// This file decides when a table's next compaction begins, and how much it takes.
//
// No statement waits for a compaction, so on a busy table one must fit between two statements. It begins as one of them ends,
// and takes half as much each time that it has given way (journal/deletion-vectors.md).

import (
	"cmp"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// progress is what a lead remembers of one table.
type progress struct {
	// tidyVersion needed no compaction at tidyAt, nor a move to tidyFor.
	tidyVersion int64
	tidyFor     destination
	tidyAt      time.Time
	// One has been due from dueSince on, and the table has had dueVersion from restsSince on.
	dueVersion           int64
	dueSince, restsSince time.Time
	// job is the last compaction, until it is seen to have ended. It could have been cut into so many pieces.
	job    tabledb.JobID
	pieces int
	// most, unless it is 0, is how many segments one may take.
	most int
	// behind is a running statement for whose end a compaction waits.
	behind      tabledb.JobID
	failedLoads int
	moves       moves
}

// waited notes that a version needs a compaction, and gives the time that counts towards the wait for it.
func (p *progress) waited(version int64, now time.Time) time.Duration {
	if p.dueSince = cmp.Or(p.dueSince, now); p.dueVersion != version {
		p.dueVersion, p.restsSince = version, now
	}
	return max(now.Sub(p.restsSince), now.Sub(p.dueSince)/mostWaits) >> min(p.failedLoads, mostDoublings)
}

// fit cuts a compaction down to the size that may fit between two statements.
func (p *progress) fit(c compaction) compaction {
	if p.pieces = 1; !c.indivisible {
		c.segments = c.segments[:min(len(c.segments), cmp.Or(p.most, mostSegments))]
		p.pieces = len(c.segments)
	}
	return c
}

// ended takes note of the last compaction. The next needs no new wait if it is smaller, or goes on where a small one has stopped.
func (p *progress) ended(j ledger.Job, now time.Time) {
	finished := j.State == ledger.Finished
	switch p.job = ""; {
	case j.Family() != nil:
		p.moves = p.moves.after(finished, now)
	case j.GaveWay() && p.pieces > 1:
		p.most = p.pieces / 2
	case finished && p.most > 0:
		p.failedLoads = 0
	case finished:
		*p = progress{moves: p.moves}
	default:
		*p = progress{failedLoads: p.failedLoads + 1, most: p.most, moves: p.moves}
	}
}
