package driver

// This file finds how many jobs wait for each one, so that the heads of long chains go first (piece.Rank.Chain).

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// chains has, for each open job that others wait for, the length of the longest chain of those.
type chains struct {
	lengths map[tabledb.JobID]int
	// stale says that some job's record has changed since they were counted.
	stale     bool
	countedAt time.Duration
}

// update counts again if that is due, and tells the running jobs. It needs the term's lock.
func (c *chains) update(t *term) {
	if c.stale && t.now()-c.countedAt >= time.Duration(len(t.cases))*considerEach {
		var open []*ledger.Job
		for _, e := range t.cases {
			open = append(open, &e.record)
		}
		c.lengths, c.stale, c.countedAt = chainLengths(open), false, t.now()
	}
	for _, a := range t.running {
		if length := c.lengths[a.record.ID]; a.config != nil {
			if a.config.Rank.Chain = length; a.driver != nil {
				a.driver.Rank.Chain = length
			}
		}
	}
}

// chainLengths goes from the newest job back, since a job can wait only for older ones.
// Only a user's own jobs count, as users have equal shares of a queue whatever waits for their jobs.
func chainLengths(open []*ledger.Job) map[tabledb.JobID]int {
	slices.SortFunc(open, func(a, b *ledger.Job) int { return cmp.Compare(b.Seq, a.Seq) })
	users, lengths := map[tabledb.JobID]string{}, map[tabledb.JobID]int{}
	for _, j := range open {
		users[j.ID] = j.User
	}
	later := laterUses{}
	for _, j := range open {
		needs := slices.Collect(maps.Values(j.Inputs))
		if j.Deferral != nil {
			needs = append(needs, j.Deferral.Needs()...)
			if behind := later.chainBehind(j); behind > lengths[j.ID] {
				lengths[j.ID] = behind
			}
			later.add(j, lengths[j.ID]+1)
		}
		for _, id := range needs {
			if user, isOpen := users[id]; isOpen && user == j.User {
				lengths[id] = max(lengths[id], lengths[j.ID]+1)
			}
		}
	}
	return lengths
}

// laterUses has the longest chain that begins with a job which reads a table, or which writes it. Such a job
// waits for earlier ones without naming them, as in a backfill of many days (ledger.Job.ConflictsWith).
type laterUses map[tableUse]int

type tableUse struct {
	user, table string
	writes      bool
}

func (l laterUses) add(j *ledger.Job, length int) {
	for i, table := range slices.Concat(j.Deferral.Writes, j.Deferral.Reads) {
		use := tableUse{j.User, table, i < len(j.Deferral.Writes)}
		l[use] = max(l[use], length)
	}
}

func (l laterUses) chainBehind(j *ledger.Job) (length int) {
	for _, table := range j.Deferral.Writes {
		length = max(length, l[tableUse{j.User, table, true}], l[tableUse{j.User, table, false}])
	}
	for _, table := range j.Deferral.Reads {
		length = max(length, l[tableUse{j.User, table, true}])
	}
	return length
}
