package wan

import "time"

// A Holdup is what keeps a link from sending more at some moment.
type Holdup int

const (
	noParcel   Holdup = iota
	byPace            // it sends at the rate that the pacer allows, which is the link's once that is known
	byWindow          // too many bytes are unacknowledged
	byReceiver        // the other gateway has not stored what it has received
	bySockets         // every connection's buffer is full
	bySender          // this node is busy sending
	noSession
	holdups
)

func (h Holdup) String() string {
	return [...]string{"no_parcel", "pace", "window", "receiver", "sockets", "sender", "no_session"}[h]
}

// Holdups has the time for which each has held a link, since the link began.
type Holdups [holdups]time.Duration

// A holdupClock divides a link's time among the holdups.
type holdupClock struct {
	spent   Holdups
	present Holdup
	since   stamp
}

func (c *holdupClock) set(now stamp, h Holdup) {
	c.spent, c.present, c.since = c.read(now), h, max(now, c.since)
}

func (c *holdupClock) read(now stamp) Holdups {
	spent := c.spent
	spent[c.present] += max(0, now-c.since)
	return spent
}

// holdup says why a batch that the pacer has told to wait so long has found no connection.
func (p *pacer) holdup(wait time.Duration) Holdup {
	switch {
	case wait == 0:
		return bySockets
	case p.inFlight()+p.path.latest.Waiting >= maxUnapplied:
		return byReceiver
	case p.inFlight() >= p.window():
		return byWindow
	}
	return byPace
}
