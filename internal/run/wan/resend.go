package wan

import (
	"slices"
	"time"
)

// Batches are applied in order, so one lane that stalls or trickles would hold up
// the whole link. Its batches are sent again by the others, and the receiver
// keeps whichever copy comes first.

const (
	// A batch is late when a ping has arrived that left this much later, and
	// lateTrips round trips. By then TCP has mended any ordinary loss.
	lateAfter = 500 * time.Millisecond
	lateTrips = 3
	// Its lane is then passed over for this long.
	shunFor = 10 * time.Second
)

// A dispatch is a batch, as it was last sent.
type dispatch struct {
	batch
	lane *lane
	late bool
	// twice says that it was sent again, so a stuck lane may read its bytes even after it has arrived.
	twice bool
}

// An outbox keeps a session's batches until they have arrived. It has no clock and no socket.
type outbox struct {
	nextSeq uint64
	sent    []*dispatch // from the first that is missing
	late    []*dispatch // those of them that are to be sent again
}

// add numbers a batch that leaves now.
func (o *outbox) add(now stamp, b *batch, l *lane) batch {
	b.Seq, b.Sent = o.nextSeq, now
	o.nextSeq++
	o.sent = append(o.sent, &dispatch{batch: *b, lane: l})
	return *b
}

// resend takes the first late batch, which leaves now by another lane.
func (o *outbox) resend(now stamp, l *lane) batch {
	d := o.late[0]
	o.late = slices.Delete(o.late, 0, 1)
	d.Sent, d.lane, d.late, d.twice = now, l, false, true
	return d.batch
}

// hear forgets what has arrived. If the first missing batch is late, so is all
// else in its lane, and hear returns that lane.
func (o *outbox) hear(r report, roundTrip time.Duration) (stuck *lane) {
	arrived := func(d *dispatch) bool { return d.Seq < r.Missing }
	for _, d := range o.sent {
		if arrived(d) && !d.twice {
			giveBack(d.bytes)
		}
	}
	o.sent, o.late = slices.DeleteFunc(o.sent, arrived), slices.DeleteFunc(o.late, arrived)
	if len(o.sent) == 0 || o.sent[0].late || r.Echo-o.sent[0].Sent < lateAfter+lateTrips*roundTrip {
		return nil
	}
	stuck, o.late = o.sent[0].lane, nil
	for _, d := range o.sent {
		if d.late = d.late || d.lane == stuck; d.late {
			o.late = append(o.late, d)
		}
	}
	return stuck
}
