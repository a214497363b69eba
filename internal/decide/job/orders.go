package job

import (
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// A site is one end of the driver's conversation.
type site struct {
	name piece.Site
	// told is the connection on which the site has all orders so far, or 0.
	told   int
	toldAt time.Duration // when it was last sent any
	terms  terms         // as last sent
	purges int           // times that it has been told to delete the job's scratch
	// expectedBy, unless it is 0, is until when routes wait for its first holdings (recall.go).
	expectedBy time.Duration
	early      []order.Holding // that came before their runs were named (short.go)
}

// terms go with all orders, and are worth a message of their own when they change.
type terms struct {
	rank      piece.Rank
	allowance piece.Allowance
	ran       time.Duration
}

// startOver has every site told everything again, which is how orders are taken back.
func (d *Driver) startOver() {
	for _, s := range d.sites {
		s.told = 0
	}
}

// send gives each site that can be reached its new orders, or all of them if it
// may have missed some.
func (d *Driver) send() {
	if d.retractions != d.rules.Retractions() {
		d.retractions = d.rules.Retractions()
		d.startOver()
	}
	now, latest, planned := d.rules.Now(), terms{d.rank, d.Allowance, d.watch.Ran()}, d.rules.Output() != nil
	for number, o := range d.rules.NewOrders() {
		s := d.sites[number]
		o.Observed = d.planning.unsent
		switch connection := d.Atlas.Connection(s.name); {
		case connection == 0:
			s.told = 0
			continue
		case !planned && d.recall == nil:
			continue
		case connection != s.told && d.Atlas.Congested(s.name):
			// All of a job's orders may be megabytes, and every job has them to send when a site returns.
			// They go one job at a time, so that the jobs which have begun there are still heard.
			continue
		case connection != s.told:
			o, s.told = d.rules.AllOrders(number), connection
			o.Recall, o.Observed, o.Sent = !planned, d.planning.all(), d.watch.SentBy(number)
			o.CPU, o.Filler = d.watch.CPUAt(number), d.watch.FillerFrom(number)
		case o.Empty() && s.terms == latest && now < s.toldAt+order.RepeatEvery:
			continue
		}
		s.terms, s.toldAt = latest, now
		o.Attempt, o.Epoch, o.Rank, o.Allowance, o.Ran, o.Purges = d.Attempt, d.Epoch, latest.rank, latest.allowance, latest.ran, s.purges
		d.out.Orders = append(d.out.Orders, Orders{s.name, o})
	}
	d.planning.unsent = nil
}
