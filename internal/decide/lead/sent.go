package lead

import (
	"maps"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// A sentCount has the bytes that the site has sent to each other site for one attempt.
//
// A file counts as its send begins, since no report may follow a site's last send. What then
// did not cross the link, as when the receiver had it already, is taken off when the send ends.
type sentCount struct {
	to, told map[piece.Site]int64
	// total is that of to, and unreported is by how much it has changed since the driver last heard.
	total, unreported int64
}

// newSentCount goes on from what the driver has heard from the site's earlier leads.
func newSentCount(known map[piece.Site]int64) sentCount {
	c := sentCount{to: map[piece.Site]int64{}}
	for to, bytes := range known {
		c.add(to, bytes)
	}
	return c
}

func (c *sentCount) add(to piece.Site, bytes int64) {
	c.to[to], c.total, c.unreported = c.to[to]+bytes, c.total+bytes, c.unreported+bytes
}

// tell adds the counts that have changed to a report that is going anyway. They are worth a message of their own only when they have changed much.
func (c *sentCount) tell(r *order.Report) {
	if r.Empty() && c.unreported <= max((c.total-c.unreported)/usageParts, sentStep) || maps.Equal(c.to, c.told) {
		return
	}
	r.Sent = maps.Clone(c.to)
	maps.DeleteFunc(r.Sent, func(to piece.Site, bytes int64) bool { return c.told[to] == bytes })
	c.told, c.unreported = maps.Clone(c.to), 0
}
