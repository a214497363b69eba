package driver

import (
	"time"

	"braid/internal/base/piece"
)

// censusPatience is how long publishing waits for an early census, which may have asked a site that has gone dark since.
const censusPatience = time.Second

// An earlyCensus takes the census of a statement's parts while their second copies are being made. Publishing needs it, and would
// otherwise wait for two round trips and a task at each site. Publishing asks again for whatever this has not got.
type earlyCensus struct{ done chan struct{} }

// begin runs within use, at most once, and before the attempt is told to publish.
func (c *earlyCensus) begin(a *attempt, reduced piece.Manifest) {
	c.done = make(chan struct{})
	a.term.work.Go(func() {
		defer close(c.done)
		if _, ok := a.awaitRecord(a.ctx); ok {
			_, _ = a.writer(reduced, nil)
		}
	})
}

func (c *earlyCensus) await() {
	if c.done != nil {
		select {
		case <-c.done:
		case <-time.After(censusPatience):
		}
	}
}
