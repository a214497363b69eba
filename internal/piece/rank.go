package piece

import "cmp"

// A Rank orders work wherever it queues: for task slots and for links.
type Rank struct {
	Priority int   // higher goes first
	Deadline int64 // then earlier, in Unix seconds; 0 is none
	Work     int   // then less work left: the bits in its number of bytes
	Seq      int64 // then older
	// Later counts the stages that wait for those under way. It is not compared,
	// but leads begin sooner on a large job that has some.
	Later int `cbor:",omitempty"`
	// User submitted the job. It is not compared either: users of one priority
	// get equal shares of a queue, and Compare orders the jobs within a share.
	User string `cbor:",omitempty"`
}

// Compare is negative if r goes before s.
func (r Rank) Compare(s Rank) int {
	return cmp.Or(
		cmp.Compare(s.Priority, r.Priority),
		r.CompareDeadlines(s),
		cmp.Compare(r.Work, s.Work),
		cmp.Compare(r.Seq, s.Seq),
	)
}

// CompareDeadlines is negative if r is due before s.
func (r Rank) CompareDeadlines(s Rank) int {
	return cmp.Compare(uint64(r.Deadline-1), uint64(s.Deadline-1)) // none wraps round to last
}
